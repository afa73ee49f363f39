# On a starved machine, paused provers can replace an honest leader

**Found by** `test_paused_provers_cause_no_view_change`, which failed once at a load average of about 80 on 32 cores.
With 24 copies at a time on 16 cores it failed 2 of 48 runs, and with 20 copies on all cores none. Every transfer became final.

**Cause, by reading.** Three of four provers pause. Once a follower's probe is answered by the fourth, it allows the leader four lease timeouts,
which follow the earlier, short leases. Starved lessees can need longer to move their jobs. One of the three failures had another reason in its
view requests, a block without a lease; that was not traced. The probe's limit on that timeout is not involved: it acts only after 10 s, and the view changed after about 5.

**Open.** No fix was attempted. A longer minimum would delay the replacement of a leader that really stalls. The test is unchanged.
