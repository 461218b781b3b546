# Resent reads kept backups and restores from completing on a slow link

**Found by** running each bulk command on real processes, through a link of 1 Mbit/s, with 3 MB of rows. A model tester saw the restore receive its rows four times at 10 Mbit/s.

**Symptom.** The link needs 25 s for them. `export` took 50 s. `backup create` and `backup restore` had not ended after 100 s.

**Cause.** A read was resent after 1, 3 and 7 s unless a large result had *completed* in the last second. One page took longer than that, and the node answered each copy with another page. A restore's reads were always resent.

**Fix.** A connection omits the copy of a read while it has an incomplete response, behind which no answer can arrive anyway. That ends with the first large result of a request that followed the omission, so other scans cannot starve a read that the node has dropped. The three commands now take 26, 26 and 51 s; a restore also reads its rows back. Each is one run.

**Cost.** An atomic load and store per response.

**Test.** `TestReadIsNotSentAgainWhileItsResultArrives`.
