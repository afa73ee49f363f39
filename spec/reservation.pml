/* One reservation that is open in a backup, whose payer may be frozen there. The chain unfreezes and resolves it or not,
 * and a restore loses that. Governance approves the repeats of the lost transactions. The resolver's key signs a capture
 * or a void at any step, and time passes at any step.
 *
 * By default, nothing expires during the suspension, and only approved transactions execute.
 * NO_SUSPENSION       rules version 3
 * STOPPED_CLOCK       nothing is suspended, but the time from the backup to the restore does not count toward the expiry
 * UNAPPROVED_CAPTURE  a capture executes during the suspension without the approval
 * UNAPPROVED_VOID     so does a void
 * NO_UNFREEZE         no unfreeze executes during the suspension */

#define EXPIRY_TIME 2
#define TIME_MAX 6

mtype = { open, captured, voided, expired, running, outage, suspended, resumed };

mtype state = open, lost_state = open, phase = running;
byte time, outage_duration;
bool is_frozen, is_frozen_in_backup, has_repeated;
bool is_capture_repeated = true, is_release_kept = true;

#if defined(NO_SUSPENSION)
#define IS_LATE (time > EXPIRY_TIME)
#elif defined(STOPPED_CLOCK)
#define IS_LATE (time - outage_duration > EXPIRY_TIME)
#else
#define IS_LATE (time > EXPIRY_TIME && phase != suspended)
#endif

#define NEEDS_NO_APPROVAL (phase == running || phase == resumed)
#ifdef UNAPPROVED_CAPTURE
#define MAY_CAPTURE (phase != outage)
#else
#define MAY_CAPTURE NEEDS_NO_APPROVAL
#endif
#ifdef UNAPPROVED_VOID
#define MAY_VOID (phase != outage)
#else
#define MAY_VOID NEEDS_NO_APPROVAL
#endif

active proctype ledger() {
  if
  :: is_frozen = true; is_frozen_in_backup = true
  :: skip
  fi;
end:
  do
  :: d_step { time < TIME_MAX -> time++ }
  :: d_step { phase != outage && state == open && IS_LATE -> state = expired }
  :: d_step { phase == running && is_frozen -> is_frozen = false }
  :: d_step { MAY_VOID && state == open -> printf("step: void at time %d\n", time); state = voided }
  :: d_step { MAY_CAPTURE && state == open && !IS_LATE && !is_frozen ->
       printf("step: capture at time %d\n", time);
       state = captured;
       is_release_kept = lost_state != voided && lost_state != expired;
       assert(is_release_kept) }
  :: d_step { phase == running -> printf("step: lose %e at time %d\n", state, time);
       lost_state = state; state = open; is_frozen = is_frozen_in_backup; phase = outage }
  :: d_step { phase == outage -> printf("step: restore at time %d\n", time); outage_duration = time; phase = suspended }
  :: d_step { phase == suspended && !has_repeated ->
       has_repeated = true;
#ifndef NO_UNFREEZE
       is_frozen = is_frozen && lost_state != captured;
#endif
       if
       :: state == open && (lost_state == voided || (lost_state == captured && !IS_LATE && !is_frozen)) ->
          state = lost_state
       :: else
       fi;
       is_capture_repeated = lost_state != captured || state == captured;
       assert(is_capture_repeated) }
  :: d_step { phase == suspended && has_repeated -> phase = resumed }
  od
}
