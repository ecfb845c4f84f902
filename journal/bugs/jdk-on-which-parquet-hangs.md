# The launcher accepted JDKs on which reading Parquet can hang

**Found by** a tester, from Hardwood's reports of JDK-8369227, which loses a virtual thread's wake-up on JDK 25.0.0 to 25.0.2. About 150 runs on 25.0.1 did not show it.

**Fix.** The launcher asks for 25.0.3, and Hardwood is at 1.1.0, which also works around it.

**Test.** `JdkFloorTest`.
