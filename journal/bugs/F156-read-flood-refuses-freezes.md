# F156: One bank's flood of reads gets another bank's freezes refused

Found by the control of [F57](F57-invalid-lines-stall-api-thread.md)'s script.

**Symptom.** On three cores, one bank sent twelve batches of valid reads. In each of four runs, 2 to 5 of about 40 freezes of another bank got 503, "The request waited while this node was paused".

**Cause.** Each response of a worker starts further lines of its batch, so a busy API thread never emptied its task queue. Netty then runs tasks for 1 s before it serves sockets and timers,
and `InterruptionMonitor` takes 1 s without a timer for a pause.

**Fix.** The event loops run tasks for 20 ms at a time. No freeze was refused in three runs. The check for pauses is unchanged.

**Cost.** A saturated API thread polls its sockets more often. Netty reads the clock only after every 64 tasks, so a thread that gets very little CPU time can still count as paused.

**Test.** `EventLoopsTest.runsATimerWhileEachTaskQueuesAnother`.
