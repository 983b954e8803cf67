# N19: three effects of one wrong clock

- **Found by:** an independent test of the core and an independent code review.
- **Symptom:** One slow clock of two made both posts refuse every report. A standby's wrong clock falsified `saved_at`.
  A post that was three days slow rejected every new TAK certificate.
- **Cause:** The median of two clocks was the lower one. The standby and the TLS validation read the machine's clock.
- **Fix:** Of two clocks that disagree, the one that has kept the confirmed time counts, and a restarted post takes its
  peer's confirmed time. `saved_at` and the validation use cluster time.
- **Remains:** Two posts that start together with different clocks cannot tell which is right. They use the earlier one.
- **Second attempt:** At first such posts expired nothing, which an independent test showed with clocks 1.5 s apart.
- **Tests:** `WrongClocksTest` and `ClusterTimeTrustManagerTest`.
- **Cost:** See [the old clock readings](bug-old-clock-readings.md).
