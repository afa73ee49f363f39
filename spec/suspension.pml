/* The suspension of payments after a restore; docs/internals/model.md explains the abstractions. The lost blocks granted
 * and revoked an issuer's role, revoked a compliance authority, froze one wallet, and replaced the stolen key of another.
 * A third wallet was frozen before the backup.
 * The operator repeats those changes in order, and the adversary acts between any two steps. Governance approves only
 * the transactions of lost blocks.
 *
 * UNAPPROVED_UNFREEZE, UNAPPROVED_ROTATION   that kind executes during the suspension without the approval
 * UNREPEATED_ROTATION                        nobody tells governance of the lost rotation */

/* The restored state. */
bit is_suspended = 1;
bit is_issuer, is_authority = 1;
bit is_frozen, is_backup_wallet_frozen = 1;
bit is_stolen_key_valid = 1;
/* The thief has replaced the stolen key by its own, so the owner cannot repeat the rotation. */
bit is_taken_over;

byte repeated_count;
bit is_authority_withdrawn = 1;
bit is_unreached = 1;

#ifdef NO_SIGNED_GENERATION
#define ACCEPTS_OLD_SIGNATURES true
#else
#define ACCEPTS_OLD_SIGNATURES false
#endif

#ifdef UNAPPROVED_UNFREEZE
#define ACCEPTS_UNFREEZE true
#else
#define ACCEPTS_UNFREEZE (!is_suspended)
#endif

#ifdef UNAPPROVED_ROTATION
#define ACCEPTS_ROTATION true
#else
#define ACCEPTS_ROTATION (!is_suspended)
#endif

active proctype run_restore() {
#ifdef NO_SUSPENSION
  is_suspended = 0;
#endif
end:
  do
  :: d_step { repeated_count == 0 -> is_authority = 0; repeated_count++; printf("step: revoke\n") }
  :: d_step { repeated_count == 1 -> is_frozen = 1; repeated_count++; printf("step: freeze\n") }
  :: d_step {
       repeated_count == 2 ->
#ifndef UNREPEATED_ROTATION
       is_stolen_key_valid = 0;
#endif
       repeated_count++;
       printf("step: rotate with the approval\n")
     }
  :: d_step { repeated_count == 3 -> is_suspended = 0; repeated_count++; printf("step: resume\n") }
  :: d_step { ACCEPTS_OLD_SIGNATURES -> is_issuer = 1; printf("step: replay the lost grant\n") }
  :: d_step { ACCEPTS_OLD_SIGNATURES -> is_suspended = 0; printf("step: replay a rehearsal's resumption\n") }
  :: d_step {
       is_authority && ACCEPTS_UNFREEZE ->
       is_frozen = 0;
       is_backup_wallet_frozen = 0;
       printf("step: the revoked authority unfreezes\n")
     }
  :: d_step { is_stolen_key_valid && ACCEPTS_ROTATION -> is_taken_over = 1; printf("step: the thief rotates\n") }
  :: atomic {
       !is_suspended ->
       is_authority_withdrawn =
         !is_issuer && is_frozen && is_backup_wallet_frozen && !is_stolen_key_valid && !is_taken_over;
       printf("step: the issuer and the wallets try to pay\n");
       assert(is_authority_withdrawn);
#ifdef REACH_PAYMENT
       is_unreached = 0;
       assert(is_unreached)
#endif
     }
  od
}
