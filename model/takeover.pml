/*
 * One shard across epochs: sequencing, installation, sealing, takeover, standby replacement,
 * handoff, a takeover from a proposal's copy, log search, and restart with an intact, old or empty
 * disk. It follows core.ownership.
 * Property: the saved updates only grow, and a deposed standby saves nothing that its successors lack.
 *
 * grants.pml shows that each epoch has one grant, so the winning proposal is decided atomically
 * here and each post learns of it arbitrarily late. Any post can suspect any other at any time.
 * A log is the set of its updates, as a bit mask; update numbers rise and are never reused.
 *
 * -DNO_SEAL lets a standby take part in an epoch after it has reported on it, and must fail.
 * -DNO_DETACH lets an owner send to its standby after it has proposed another, and must fail.
 * -DCLEAN_STOPS adds clean stops, after which one member's disk is conclusive.
 * -DTRUST_ANY_DISK also takes one disk as conclusive after a crash, and must fail.
 */
#ifndef POST_COUNT
#define POST_COUNT 3
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 4
#endif
#ifndef MAX_UPDATES
#define MAX_UPDATES 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#define OWN_LOG 255

typedef Grant {
  byte owner, owner_incarnation, standby, standby_incarnation;
  byte lineage;      /* Bit mask of this epoch and its predecessors. */
  byte initial_log; /* The epoch's first log, or OWN_LOG until the owner learns the grant. */
  bool is_started;   /* The owner has sent its log to the standby. */
  byte sent_log;
  bool has_copy;     /* Grant.hasFinalProposedLog: the standby may adopt proposed_log. */
  byte proposed_log
}

typedef Post {
  byte incarnation, first_incarnation_on_disk;
  byte known_epoch;
  bool has_ended_role; /* Sealed as the standby, or stopped as the owner, of known_epoch. */
  byte log_epoch, log;
  byte clean_stops     /* Bit mask of the incarnations whose last record is on the disk. */
}

Grant grants[MAX_EPOCH + 1];
Post posts[POST_COUNT];
byte decided_epoch, installed_epoch, saved_log;
byte update_count, restart_count;
bool is_disk_lost;
byte post, epoch, index, choice, lineage_found;

#define IS_LIVE_OWNER(p, e) (grants[e].owner == p && grants[e].owner_incarnation == posts[p].incarnation)
#define IS_LIVE_STANDBY(p, e) (grants[e].standby == p && grants[e].standby_incarnation == posts[p].incarnation)
#define IN_LINEAGE(e, earlier) ((grants[e].lineage >> (earlier)) & 1)
#define IS_SUBSET(part, whole) ((part & whole) == part)
#define OWNER(e) posts[grants[e].owner]
#define STANDBY(e) posts[grants[e].standby]
#define HAS_RESTARTED_PAIR(e) (OWNER(e).incarnation > grants[e].owner_incarnation && STANDBY(e).incarnation > grants[e].standby_incarnation)
#define HAS_ORIGINAL_DISK(e) (OWNER(e).first_incarnation_on_disk <= grants[e].owner_incarnation || STANDBY(e).first_incarnation_on_disk <= grants[e].standby_incarnation)
#define IS_STANDBY_NEWER(e) (STANDBY(e).log_epoch > OWNER(e).log_epoch || (STANDBY(e).log_epoch == OWNER(e).log_epoch && STANDBY(e).log > OWNER(e).log))
#ifdef TRUST_ANY_DISK
#define IS_COMPLETE(p, number) (p.incarnation > number && p.first_incarnation_on_disk <= number)
#else
#define IS_COMPLETE(p, number) ((p.clean_stops >> number) & 1)
#endif
#ifdef NO_SEAL
#define HAS_SEALED(e) true
#else
#define HAS_SEALED(e) (STANDBY(e).known_epoch > e || STANDBY(e).has_ended_role)
#endif
#ifdef NO_DETACH
#define HAS_DETACHED(e) false
#else
#define HAS_DETACHED(e) (e < decided_epoch && grants[e + 1].has_copy && grants[e + 1].owner == grants[e].owner)
#endif

/* ShardMember.proposeOwnership. A proposal for an epoch that is already decided loses. */
inline propose(proposer, log_value, predecessors, ends_saving) {
  if
  :: posts[proposer].known_epoch == decided_epoch && decided_epoch < MAX_EPOCH ->
#ifndef NO_SEAL
    posts[proposer].has_ended_role = posts[proposer].has_ended_role || IS_LIVE_STANDBY(proposer, decided_epoch);
#endif
    select (choice : 1 .. POST_COUNT - 1);
    choice = (proposer + choice) % POST_COUNT;
    grants[decided_epoch + 1].lineage = (1 << (decided_epoch + 1)) | (predecessors);
    decided_epoch++;
    grants[decided_epoch].owner = proposer;
    grants[decided_epoch].owner_incarnation = posts[proposer].incarnation;
    grants[decided_epoch].standby = choice;
    grants[decided_epoch].standby_incarnation = posts[choice].incarnation;
    grants[decided_epoch].has_copy = ends_saving;
    grants[decided_epoch].proposed_log = (ends_saving -> (log_value == OWN_LOG -> posts[proposer].log : log_value) : 0);
    grants[decided_epoch].initial_log = log_value
  :: else
  fi
}

/* ShardMember.onGrant. A post can skip epochs. */
inline learn_grant(new_epoch) {
  if
  :: epoch < new_epoch && IN_LINEAGE(new_epoch, epoch + 1) && IS_LIVE_OWNER(post, epoch + 1) ->
    posts[post].log_epoch = epoch + 1;
    posts[post].log = (grants[epoch + 1].initial_log == OWN_LOG -> posts[post].log : grants[epoch + 1].initial_log);
    grants[epoch + 1].initial_log = posts[post].log
  :: else ->
    lineage_found = 0;
    for (index : 1 .. MAX_EPOCH) {
      lineage_found = lineage_found || (IN_LINEAGE(new_epoch, index) && (grants[index].owner == post || grants[index].standby == post))
    }
    posts[post].log_epoch = (lineage_found -> posts[post].log_epoch : 0);
    posts[post].log = (lineage_found -> posts[post].log : 0)
  fi;
  posts[post].known_epoch = new_epoch;
  posts[post].has_ended_role = false;
  if
  :: IS_LIVE_OWNER(post, new_epoch) ->
    grants[new_epoch].is_started = true;
    grants[new_epoch].sent_log = posts[post].log
  :: else
  fi
}

/* StandbyRole.onInstall and onAppend: the commit point. */
inline save_log() {
  posts[post].log_epoch = epoch;
  posts[post].log = grants[epoch].sent_log;
  if
  :: epoch >= installed_epoch ->
    assert(IS_SUBSET(saved_log, posts[post].log));
    saved_log = posts[post].log;
    installed_epoch = epoch
  :: else -> assert(IS_SUBSET(posts[post].log, saved_log))
  fi
}

/* LogSearch.findSoleConclusiveMember. Any partner can count as absent. */
inline search_one_disk(member) {
  if
  :: posts[member].log_epoch < index -> index--
  :: else -> lineage_found = (post == member); break
  fi
}

/* LogSearch.findOwnLog. Only posts that know the same grant answer. */
inline search_log() {
  index = epoch;
  lineage_found = 0;
  do
  :: index == 0 -> break
  :: index > 0 && !IN_LINEAGE(epoch, index) -> index--
  :: else ->
    if
    :: (IS_LIVE_OWNER(post, index) || IS_LIVE_STANDBY(post, index)) && posts[post].log_epoch >= index ->
      lineage_found = true; break
    :: else
    fi;
    if
    :: STANDBY(index).known_epoch == epoch && IS_LIVE_STANDBY(grants[index].standby, index) &&
        HAS_SEALED(index) && STANDBY(index).log_epoch < index -> index--
    :: OWNER(index).known_epoch == epoch && IS_COMPLETE(OWNER(index), grants[index].owner_incarnation) ->
      search_one_disk(grants[index].owner)
    :: STANDBY(index).known_epoch == epoch && IS_COMPLETE(STANDBY(index), grants[index].standby_incarnation) ->
      search_one_disk(grants[index].standby)
    :: STANDBY(index).known_epoch == epoch && OWNER(index).known_epoch == epoch &&
        HAS_RESTARTED_PAIR(index) && HAS_ORIGINAL_DISK(index) ->
      if
      :: OWNER(index).log_epoch < index && STANDBY(index).log_epoch < index -> index--
      :: else ->
        lineage_found = (post == (IS_STANDBY_NEWER(index) -> grants[index].standby : grants[index].owner));
        break
      fi
    :: else -> break
    fi
  od;
  if
  :: lineage_found -> propose(post, OWN_LOG, grants[epoch].lineage & ((2 << index) - 1), false)
  :: else
  fi
}

inline restart() {
  restart_count++;
  posts[post].incarnation++;
  if
  :: skip
#ifdef CLEAN_STOPS
  :: posts[post].clean_stops = posts[post].clean_stops | (1 << (posts[post].incarnation - 1))
#endif
  :: !is_disk_lost -> /* An empty disk. */
    posts[post].clean_stops = 0;
    is_disk_lost = true;
    posts[post].first_incarnation_on_disk = posts[post].incarnation;
    posts[post].log_epoch = 0;
    posts[post].log = 0
  :: !is_disk_lost -> /* An old disk: any prefix of the log of an earlier epoch of this post. */
    posts[post].clean_stops = 0;
    is_disk_lost = true;
    select (index : 0 .. posts[post].log_epoch);
    select (choice : 0 .. update_count);
    index = (grants[index].is_started && (grants[index].owner == post || grants[index].standby == post) -> index : 0);
    posts[post].log_epoch = index;
    posts[post].log = grants[index].initial_log | (grants[index].sent_log & ((1 << choice) - 1))
  fi;
  learn_grant(decided_epoch)
}

/* A proposer can know that its epoch is installed, or not know it yet. */
inline select_predecessors() {
  if
  :: installed_epoch == epoch -> lineage_found = 1 << epoch
  :: lineage_found = grants[epoch].lineage
  fi
}

inline act_as_owner() {
  if
  :: !posts[post].has_ended_role && update_count < MAX_UPDATES ->
    posts[post].log = posts[post].log | (1 << update_count);
    update_count++;
    grants[epoch].sent_log = (HAS_DETACHED(epoch) -> grants[epoch].sent_log : posts[post].log)
  :: /* Standby replacement. The owner keeps sequencing, but OwnerRole.detachStandby ends sending. */
    select_predecessors();
    for (index : 1 .. epoch - 1) { /* ShardMember.recordUninstalledEpochs. */
      if
      :: IS_LIVE_OWNER(post, index) && STANDBY(index).known_epoch == epoch &&
          IS_LIVE_STANDBY(grants[index].standby, index) && STANDBY(index).log_epoch < index ->
        lineage_found = lineage_found & ~(1 << index)
      :: true
      fi
    }
    propose(post, OWN_LOG, lineage_found, true)
  :: /* Handoff. */
    posts[post].has_ended_role = true;
    select_predecessors();
    select (index : 1 .. POST_COUNT - 1);
    index = (post + index) % POST_COUNT;
    if
    :: posts[index].known_epoch == epoch -> propose(index, posts[post].log, lineage_found, true)
    :: else
    fi
  fi
}

inline act_as_standby() {
  if
  :: !posts[post].has_ended_role && grants[epoch].is_started -> save_log()
  :: posts[post].has_ended_role = true
  :: !posts[post].has_ended_role && posts[post].log_epoch < epoch && grants[epoch].has_copy ->
    /* StandbyRole.adoptProposedLog. */
    posts[post].has_ended_role = true;
    posts[post].log_epoch = epoch;
    posts[post].log = grants[epoch].proposed_log
  :: posts[post].log_epoch == epoch -> /* Takeover. */
    select_predecessors();
    propose(post, OWN_LOG, lineage_found, true)
  fi
}

init {
  atomic {
    /* Posts 0 and 1 have installed the empty shard in epoch 1. */
    decided_epoch = 1;
    installed_epoch = 1;
    grants[1].standby = 1;
    grants[1].lineage = 1 << 1;
    grants[1].is_started = true;
    for (post : 0 .. POST_COUNT - 1) { posts[post].known_epoch = 1 }
    posts[0].log_epoch = 1;
    posts[1].log_epoch = 1
  }
  do
  :: atomic {
      select (post : 0 .. POST_COUNT - 1);
      epoch = posts[post].known_epoch;
      if
      :: IS_LIVE_OWNER(post, epoch) -> act_as_owner()
      :: IS_LIVE_STANDBY(post, epoch) -> act_as_standby()
      :: epoch < decided_epoch -> select (choice : (epoch + 1) .. decided_epoch); learn_grant(choice)
      :: restart_count < MAX_RESTARTS -> restart()
      :: search_log()
      fi;
      post = 0; epoch = 0; index = 0; choice = 0; lineage_found = 0
    }
  od
}
