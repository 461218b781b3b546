# The benchmark reported too little CPU time across a restart

Found in the run on 600 nodes.

**Symptom.** The merged report gave 0.27 ms of server CPU per payment, where the operating systems had counted 1.15 ms.

**Cause.** It subtracted the nodes' CPU times at the start from those at the end, and every node had restarted in between.

**Fix.** A node's status names its process. After a restart the figure is absent, with the reason.

**Test.** `TestUsageIsUnknownAcrossRestart` fails if the status omits the process.
