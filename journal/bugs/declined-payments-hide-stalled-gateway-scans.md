# Declined payments hide stalled gateway scans

Open. No fix was attempted, for lack of time.

- **Found by:** a model tester.
- **Symptom:** Four connections each leave 64 scans unread and send up to 1,000 payments/s that fail their floor. Another client's scan of one row times out after 20 s.
- **Cause, by reading:** `meterResponse` returns an error without calling `excludeMessage`, so its trailers count as progress of the scans.
- **Fix to try:** count only the payload of HTTP/2 DATA frames. Repeated trailers are HPACK-indexed, so an estimate of their size would close connections that do transfer.
- **Test:** `e2e/knownissues/testdata/declined-payments-hide-stalled-gateway-scans`, expected to fail.
