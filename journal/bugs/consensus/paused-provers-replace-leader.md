# On a starved machine, paused provers can replace an honest leader

**Found by** `test_paused_provers_cause_no_view_change`, which failed once at a load average of about 80 on 32 cores.
With 24 copies at a time on 16 cores it failed 2 of 48 runs, and with 20 copies on all cores none. Every transfer became final.

**Cause, by reading.** Three of four provers pause. Once a follower's probe is answered by the fourth, it allows the leader four lease timeouts,
which follow the earlier, short leases. Starved lessees can need longer to move their jobs. One of the three failures had another reason in its
view requests, a block without a lease; that was not traced. The probe's limit on that timeout is not involved: it acts only after 10 s, and the view changed after about 5.

**Reproduced** in the simulator by `PausedProversTest`. With the remaining prover at a fifth or a seventh of its speed, 3 of 36 runs changed the view, and in three more a follower
requested that. Much slower provers did not cause it. Every repeated lease waits behind the jobs of all four producers, which the follower's timeout ignored.

**Fix.** Provers now report the queue that a job found. Each of the four lease timeouts grows by the latest report, up to 2 s. The same 36 runs then had no view request. A leader that
keeps the provers' queues long can delay its replacement by up to 8 s. The other reason, a block without a lease, counted a follower's paused prover as idle; a late prover no longer counts.
I did not repeat the runs of the cluster test on a starved machine.
