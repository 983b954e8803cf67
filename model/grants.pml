/*
 * One grant: single-decree Paxos among voters that can restart with an empty disk.
 * Property: all decisions are equal. group.pml builds on it and treats a decision as atomic.
 *
 * A request that was sent once can arrive at any voter, at any later time, any number of times. A
 * proposer can act on any subset of the replies. That covers loss, delay, duplication and
 * reordering without channels.
 *
 * -DNO_INCARNATION_VECTOR counts votes of superseded incarnations, and must fail.
 */
#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef BALLOT_COUNT
#define BALLOT_COUNT 2
#endif
#define QUORUM (VOTER_COUNT / 2 + 1)
#define RECOVERY_QUORUM (VOTER_COUNT - QUORUM + 1)

/* A set of replies is a bit mask of voters. */
#define CONTAINS(set, voter) (((set) >> (voter)) & 1)
#define SIZE(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))

/* Ballots count from 1, and ballot b proposes the value b unless it must adopt another. */
typedef VoterState {
  byte promised_ballot;
  byte accepted_ballot;
  byte incarnations[VOTER_COUNT]
}

/* The replies that one proposer, or one recovering voter, has counted. */
typedef Round {
  byte repliers;
  VoterState merged
}

VoterState voters[VOTER_COUNT];
bool is_recovering[VOTER_COUNT];
Round recoveries[VOTER_COUNT];
Round proposals[BALLOT_COUNT + 1];
byte proposed_values[BALLOT_COUNT + 1];
bool is_decided[BALLOT_COUNT + 1];
byte decided_value;
byte restart_count;
byte index;

inline raise(target, value) {
  target = (value > target -> value : target)
}

inline clear_state(state) {
  state.promised_ballot = 0;
  state.accepted_ballot = 0;
  for (index : 0 .. VOTER_COUNT - 1) { state.incarnations[index] = 0 }
  index = 0
}

/* Counts the reply of voter, and discards every reply of an incarnation that is known to be over. */
inline count_reply(round, voter) {
#ifndef NO_INCARNATION_VECTOR
  for (index : 0 .. VOTER_COUNT - 1) {
    if
    :: voters[voter].incarnations[index] > round.merged.incarnations[index] ->
      round.merged.incarnations[index] = voters[voter].incarnations[index];
      round.repliers = round.repliers & ~(1 << index)
    :: else
    fi
  }
  index = 0;
#endif
  round.repliers = round.repliers | (1 << voter);
  raise(round.merged.accepted_ballot, voters[voter].accepted_ballot)
}

inline answer_prepare(voter, ballot) {
  voters[voter].promised_ballot = ballot;
  if
  :: skip /* The reply is lost. */
  :: proposed_values[ballot] == 0 ->
    count_reply(proposals[ballot], voter);
    if
    :: SIZE(proposals[ballot].repliers) >= QUORUM ->
      index = proposals[ballot].merged.accepted_ballot;
      proposed_values[ballot] = (index == 0 -> ballot : proposed_values[index]);
      proposals[ballot].repliers = 0;
      clear_state(proposals[ballot].merged)
    :: else
    fi
  fi
}

inline answer_accept(voter, ballot) {
  voters[voter].promised_ballot = ballot;
  voters[voter].accepted_ballot = ballot;
  if
  :: skip /* The reply is lost. */
  :: !is_decided[ballot] ->
    count_reply(proposals[ballot], voter);
    if
    :: SIZE(proposals[ballot].repliers) >= QUORUM ->
      assert(decided_value == 0 || decided_value == proposed_values[ballot]);
      decided_value = proposed_values[ballot];
      is_decided[ballot] = true;
      proposals[ballot].repliers = 0;
      clear_state(proposals[ballot].merged)
    :: else
    fi
  fi
}

/* The voter records the new incarnation before it answers. */
inline answer_recovery(voter, peer) {
  raise(voters[voter].incarnations[peer], recoveries[peer].merged.incarnations[peer]);
  if
  :: skip /* The reply is lost. */
  :: count_reply(recoveries[peer], voter);
    raise(recoveries[peer].merged.promised_ballot, voters[voter].promised_ballot);
    if
    :: SIZE(recoveries[peer].repliers) >= RECOVERY_QUORUM ->
      voters[peer].promised_ballot = recoveries[peer].merged.promised_ballot;
      voters[peer].accepted_ballot = recoveries[peer].merged.accepted_ballot;
      for (index : 0 .. VOTER_COUNT - 1) {
        voters[peer].incarnations[index] = recoveries[peer].merged.incarnations[index]
      }
      is_recovering[peer] = false;
      recoveries[peer].repliers = 0;
      clear_state(recoveries[peer].merged)
    :: else
    fi
  fi
}

inline restart_with_empty_disk(voter) {
  restart_count++;
  is_recovering[voter] = true;
  clear_state(voters[voter]);
  recoveries[voter].repliers = 0;
  clear_state(recoveries[voter].merged);
  recoveries[voter].merged.incarnations[voter] = restart_count
}

init {
  byte voter, ballot, peer;
  /* The first ballot has a fixed proposer and needs no prepare phase. */
  proposed_values[1] = 1;
  do
  :: atomic {
      select (voter : 0 .. VOTER_COUNT - 1);
      if
      :: !is_recovering[voter] ->
        select (ballot : 1 .. BALLOT_COUNT);
        if
        :: ballot > 1 && ballot >= voters[voter].promised_ballot -> answer_prepare(voter, ballot)
        :: proposed_values[ballot] != 0 && ballot >= voters[voter].promised_ballot -> answer_accept(voter, ballot)
        :: else
        fi
      :: !is_recovering[voter] ->
        select (peer : 0 .. VOTER_COUNT - 1);
        if
        :: is_recovering[peer] -> answer_recovery(voter, peer)
        :: else
        fi
      :: restart_count < MAX_RESTARTS -> restart_with_empty_disk(voter)
      :: else
      fi;
      voter = 0; ballot = 0; peer = 0
    }
  od
}
