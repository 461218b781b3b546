// Package snapshot serves reads of past versions: the pins that retain them, and the reads themselves.
//
// Rows are updated in place. A snapshot first pins its partitions through their logs, and while a pin
// exists each write also saves an undo record; see storage.History. A partition has at most MaxPinCount pins,
// and a reserve for the certificates that have few.
//
// # Opening
//
// A pin waits for the prepared transactions that write in the snapshot's range, since one may be
// acknowledged already with another participant's higher timestamp. The partition with the end of the
// range answers its pin with a cut; see package cut. The client takes the highest timestamp that its
// pins return, and advances the other clocks to it with empty reads before the snapshot is open. A leader
// accepts a timestamp that is over a second ahead only once another partition has reported such a clock.
//
// # Reading
//
// Once the clock has reached the timestamp and no earlier prepare record writes the keys, those versions
// never change. A read therefore takes no lock, needs no confirmation of leadership, and runs outside
// the event loop. A read or pin that an unavailable participant blocks is refused, and its client repeats it.
//
// # Closing
//
// An unpin is acknowledged only if no later leader has the pin. A client sends those of all partitions
// at once, so UnpinQueue paces them behind the commits. Package cleanup expires the remaining pins. A
// renewal that arrives after the expiry creates a later pin, which does not serve the snapshot. A loss
// of data drops all pins, and no renewal recreates one, since its snapshot may have included lost commits.
//
// # Named snapshots
//
// A named pin has a fixed timestamp, and ends with its catalog entry, so that no wrong clock can expire it; see
// package snapshotcatalog. A partition adds it only if its clock has not passed that timestamp, or if an ordinary pin with the
// same ID retains the versions. Undo records begin when the clock passes it, so a future snapshot needs no cut. A read waits
// until the leader's wall time has reached it, and then proceeds like any other. A restore or a loss of data drops the pin,
// and so does a full disk unless the snapshot was created to survive one. Followers can serve it too; see storage.Partition.HasFinalVersions.
package snapshot
