/* The voting record and its marker (src/light_node/consensus/voting_record.cpp, sequence_marker.cpp) under crashes, power losses
 * and restores. A record is its sequence number and the marker identity that it names. Defining a NO_ macro removes one
 * rule. */

#include "parameters.pml"

#define WRITE_COUNT 4
#define RESTORE_COUNT 2

/* Sequence number 0 is a missing or truncated file. */
typedef Files {
  byte sequence;
  byte named_identity;
  byte marker_name;
  byte marker_identity;
  /* Not visible to the validator: counts all writes, whereas a lost write's sequence number is used again. */
  byte write_number
}
Files visible, durable, backup;

/* The next step of write_record(). */
mtype = { STOPPED, DISCARD, CREATE_MARKER, WRITE, SYNC, RENAME, SIGN };
mtype stage = DISCARD;
byte sequence, write_count, identity_count, restore_count, signed_write_number;
bit has_backup, has_initialized;
hidden byte is_signature_remembered, is_intact_record_loaded, is_unreached;

#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define IS_RESTORED \
  ((!IS_SET(NO_SEQUENCE_CHECK) && visible.sequence < visible.marker_name) || \
   (!IS_SET(NO_IDENTITY_CHECK) && visible.named_identity != visible.marker_identity))

inline copy_record(target, source) {
  target.sequence = source.sequence;
  target.named_identity = source.named_identity;
  target.write_number = source.write_number
}

inline copy_marker(target, source) {
  target.marker_name = source.marker_name;
  target.marker_identity = source.marker_identity
}

inline create_marker(name) {
  identity_count++;
  visible.marker_identity = identity_count;
  visible.marker_name = name;
  copy_marker(durable, visible)
}

inline load_record() {
  printf("step: start with record %d and marker %d\n", visible.sequence, visible.marker_name);
  copy_record(durable, visible);
  copy_marker(durable, visible);
  sequence = MAX(visible.sequence, visible.marker_name);
  if
  :: visible.sequence != 0 && !IS_RESTORED ->
    CHECK(is_signature_remembered, visible.write_number >= signed_write_number);
    stage = WRITE
  :: else ->
    CHECK(is_intact_record_loaded, !has_initialized || restore_count > 0);
    CHECK(is_unreached, REACH != RESTORE_DETECTED || visible.sequence == 0);
    stage = DISCARD
  fi
}

inline restore_backup() {
  restore_count++;
  durable.marker_name = (IS_SET(COPY_BEFORE_POWER_LOSS) -> durable.marker_name : visible.marker_name);
  copy_record(visible, backup);
  copy_record(durable, backup);
  if
  :: printf("step: only the record is copied back\n")
  :: printf("step: both files are copied into the existing directory\n");
    if
    :: backup.marker_name > visible.marker_name -> create_marker(backup.marker_name)
    :: else
    fi
  :: printf("step: the directory is replaced by the copy\n"); create_marker(backup.marker_name)
  :: IS_SET(DEVICE_SNAPSHOT) ->
    printf("step: the block device is rolled back\n");
    copy_marker(visible, backup);
    copy_marker(durable, backup)
  fi
}

inline lose_power() {
  printf("step: power loss\n");
  if
  :: copy_record(visible, durable)
  :: copy_record(durable, visible)
  fi;
  do
  :: durable.marker_name < visible.marker_name -> durable.marker_name++
  :: break
  od;
  /* Losing every rename since a copy was taken, before or after its restore, is outside the assumptions. */
  has_backup = has_backup && (IS_SET(COPY_BEFORE_POWER_LOSS) || backup.sequence < durable.marker_name);
  copy_marker(visible, durable);
  stage = STOPPED
}

active proctype run_record() {
  do
  :: atomic {
    if
    :: stage == STOPPED -> load_record()
    :: stage == DISCARD -> visible.sequence = 0; durable.sequence = 0;
      stage = (visible.marker_identity == 0 -> CREATE_MARKER : WRITE)
    :: stage == CREATE_MARKER -> create_marker(0); stage = WRITE
    :: stage == WRITE && write_count < WRITE_COUNT ->
      sequence++;
      write_count++;
      visible.sequence = sequence;
      visible.named_identity = visible.marker_identity;
      visible.write_number = write_count;
      visible.marker_name = (IS_SET(NO_SYNC_BEFORE_RENAME) -> sequence : visible.marker_name);
      stage = SYNC
    :: stage == SYNC -> copy_record(durable, visible); has_initialized = 1; stage = RENAME
    :: stage == RENAME -> visible.marker_name = sequence; stage = SIGN
    :: stage == SIGN -> printf("step: signs under record %d\n", sequence); signed_write_number = write_count; stage = WRITE
    :: stage = STOPPED
    :: lose_power()
    :: printf("step: backup\n"); copy_record(backup, visible); copy_marker(backup, visible); has_backup = 1
    :: stage == STOPPED && has_backup && restore_count < RESTORE_COUNT -> restore_backup()
    fi
  }
  od
}
