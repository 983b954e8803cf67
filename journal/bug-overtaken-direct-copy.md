# A radio's saved report was answered `superseded`

- **Found by:** the simulator, in 1 of 1,700 seeds.
- **Symptom:** Every post showed a report whose result said that it was never applied.
- **Cause:** The relayed copy overtook the direct one, which the owner then superseded. The relayed copy came again, and
  got the direct copy's remembered result.
- **Fix:** The owner looks for an earlier copy before it sequences a direct one.
- **Tests:** `DirectCopyReceiverTest`. It was not reproduced on real processes.
- **Cost:** One search of the last 5 s of batches per direct copy; not measured.
