/*
 * One follower of one shard's log across epochs. It follows core.replication.log.
 * Property: the follower shows only saved batches, each on the state that it was encoded against,
 * and what it has shown stays saved.
 *
 * A position is (epoch, index). An entry leads from one position to the next: a batch raises the
 * index, and an epoch start raises the epoch. The follower can get any entry and any commit that
 * exists, from any post, in any order and arbitrarily late, so it reads both from global state.
 * group.pml covers the choice of the log with which an epoch starts, and restarts.
 * A log is the set of its batches, as a bit mask.
 *
 * These variants must fail:
 * -DCOMMIT_WITHOUT_EPOCH lets a commit cover every batch up to its index.
 * -DGRANT_ENDS_EPOCH takes the end of an epoch from a successor that is not installed.
 */
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#ifndef MAX_BATCHES
#define MAX_BATCHES 4
#endif

typedef Epoch {
  byte previous_epoch, first_index, last_index;
  bool is_installed, is_sealed;
  byte saved_index;           /* Valid once the epoch is installed. */
  byte logs[MAX_BATCHES + 1]; /* The log at each index from first_index to last_index. */
  bool has_commit;            /* What the follower knows to be saved. */
  byte commit_index
}

Epoch epochs[MAX_EPOCH + 1];
byte decided_epoch, installed_epoch, saved_log, batch_count;
byte applied_epoch, applied_index, shown_log;
byte epoch, index;

#define IS_SUBSET(part, whole) (((part) & (whole)) == (part))
#define PREVIOUS(e) epochs[e].previous_epoch

/* StandbyStream.sendEntries. */
inline sequence_batch() {
  index = epochs[decided_epoch].last_index + 1;
  epochs[decided_epoch].logs[index] = epochs[decided_epoch].logs[index - 1] | (1 << batch_count);
  epochs[decided_epoch].last_index = index;
  batch_count++
}

/* StandbyRole.onInstall and onAppend. A replaced standby can still save. */
inline save_entry() {
  index = (epochs[epoch].is_installed -> epochs[epoch].saved_index + 1 : epochs[epoch].first_index);
  epochs[epoch].is_installed = true;
  epochs[epoch].saved_index = index;
  if
  :: epoch >= installed_epoch -> installed_epoch = epoch; saved_log = epochs[epoch].logs[index]
  :: else
  fi
}

/* ShardMember.proposeOwnership. The search passes over epochs whose standby sealed without a log. */
inline start_epoch() {
  epoch = decided_epoch;
  do
  :: index = epochs[epoch].last_index; break /* The owner's log, with its unsaved tail. */
  :: epochs[epoch].is_installed -> epochs[epoch].is_sealed = true; index = epochs[epoch].saved_index; break
  :: !epochs[epoch].is_installed -> epochs[epoch].is_sealed = true; epoch = PREVIOUS(epoch)
  od;
  decided_epoch++;
  PREVIOUS(decided_epoch) = epoch;
  epochs[decided_epoch].first_index = index;
  epochs[decided_epoch].last_index = index;
  epochs[decided_epoch].logs[index] = epochs[epoch].logs[index]
}

/* EntryStore.markSaved. */
inline mark_saved(saved_epoch, saved_position) {
  epochs[saved_epoch].has_commit = true;
  epochs[saved_epoch].commit_index = (saved_position > epochs[saved_epoch].commit_index -> saved_position : epochs[saved_epoch].commit_index)
}

inline learn_commit() {
  select (index : epochs[epoch].first_index .. epochs[epoch].saved_index);
  mark_saved(epoch, index);
#ifdef COMMIT_WITHOUT_EPOCH
  mark_saved(applied_epoch, index)
#endif
}

/* ReplicatedLog.applySavedEntries. */
inline apply_batch() {
  assert(shown_log == epochs[applied_epoch].logs[applied_index]);
  applied_index++;
  shown_log = epochs[applied_epoch].logs[applied_index]
}

#ifdef GRANT_ENDS_EPOCH
#define IS_START_SAVED(e) true
#else
#define IS_START_SAVED(e) epochs[e].has_commit
#endif

init {
  atomic { decided_epoch = 1; installed_epoch = 1; applied_epoch = 1; epochs[1].is_installed = true }
  do
  :: atomic {
      select (epoch : 1 .. decided_epoch);
      if
      :: batch_count < MAX_BATCHES -> sequence_batch()
      :: !epochs[epoch].is_sealed && (!epochs[epoch].is_installed || epochs[epoch].saved_index < epochs[epoch].last_index) -> save_entry()
      :: decided_epoch < MAX_EPOCH -> start_epoch()
      :: epochs[epoch].is_installed -> learn_commit()
      :: epoch > 1 && IS_START_SAVED(epoch) -> mark_saved(PREVIOUS(epoch), epochs[epoch].first_index)
      :: applied_index < epochs[applied_epoch].commit_index && applied_index < epochs[applied_epoch].last_index -> apply_batch()
      :: IS_START_SAVED(epoch) && PREVIOUS(epoch) == applied_epoch && epochs[epoch].first_index == applied_index -> applied_epoch = epoch
      :: skip
      fi;
      assert(IS_SUBSET(shown_log, saved_log));
      epoch = 0; index = 0
    }
  od
}
