# HANG35: after many S3 errors, requests were tried only once

- **Found by** an independent test of the cluster under overlapping faults.
- **Symptom.** Requests failed with `SDK Attempt Count: 1`, although the manual promises four attempts.
- **Cause.** The SDK's circuit breaker has a quota of retries, which only successes refill. While it was empty, each sporadic error failed its query or upload.
- **Fix.** The circuit breaker is off. The connections and the backoff still limit the requests.
- **Cost.** In a long outage, each request fails only after its backoff, and the store gets up to four times as many.
- **Test.** `S3BucketTest.eachRequestIsTriedFourTimesUnderSustainedErrors`.
