/* One reservation that is open in a backup. The chain resolves it or not, a restore loses that, and the resolver
 * repeats what it did. Time passes at any step.
 *
 * By default, nothing expires while payments are suspended after the restore.
 * NO_SUSPENSION   rules version 3
 * STOPPED_CLOCK   the time from the backup to the restore does not count toward the expiry
 * LATE_RESOLVER   after the restore, the resolver may capture what it had not captured */

#define EXPIRY_TIME 2
#define TIME_MAX 6

mtype = { open, captured, voided, expired, running, outage, suspended, resumed };

mtype state = open, lost_state = open, phase = running;
byte time, outage_duration;
bool has_repeated;
bool is_capture_repeated = true, is_release_kept = true;

#if defined(NO_SUSPENSION)
#define IS_LATE (time > EXPIRY_TIME)
#elif defined(STOPPED_CLOCK)
#define IS_LATE (time - outage_duration > EXPIRY_TIME)
#else
#define IS_LATE (time > EXPIRY_TIME && phase != suspended)
#endif

#ifdef LATE_RESOLVER
#define MAY_CAPTURE true
#else
#define MAY_CAPTURE (lost_state != voided && lost_state != expired)
#endif

active proctype ledger() {
end:
  do
  :: d_step { time < TIME_MAX -> time++ }
  :: d_step { phase != outage && state == open && IS_LATE -> state = expired }
  :: d_step { phase == running && state == open -> state = voided }
  :: d_step { phase != outage && state == open && !IS_LATE && MAY_CAPTURE ->
       printf("step: capture at time %d\n", time);
       state = captured;
       /* Until the expiry time, a resolver can always revive a lost void. */
       is_release_kept = time <= EXPIRY_TIME || (lost_state != voided && lost_state != expired);
       assert(is_release_kept) }
  :: d_step { phase == running -> printf("step: lose %e at time %d\n", state, time);
       lost_state = state; state = open; phase = outage }
  :: d_step { phase == outage -> printf("step: restore at time %d\n", time); outage_duration = time; phase = suspended }
  :: d_step { phase == suspended && !has_repeated ->
       has_repeated = true;
       if
       :: state == open && (lost_state == voided || (lost_state == captured && !IS_LATE)) -> state = lost_state
       :: else
       fi }
  :: d_step { phase == suspended && has_repeated ->
       phase = resumed;
       is_capture_repeated = lost_state != captured || state == captured;
       assert(is_capture_repeated) }
  od
}
