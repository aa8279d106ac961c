package io.livemirror.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BallotTest {
    private static final List<Integer> THREE_NODES = List.of(1, 2, 3);

    private final Ballot ballot = new Ballot(1, false, THREE_NODES, THREE_NODES);

    @Test
    void twoConfirmedVotersWin() {
        ballot.addVote(1, true, true, false);
        ballot.addVote(1, true, true, false);
        ballot.addVote(4, true, true, false);
        assertThat(ballot.isWon(true)).isFalse();
        ballot.addVote(2, true, true, false);
        assertThat(ballot.isWon(true)).isTrue();
    }

    @Test
    void unconfirmedVoterRequiresAllThree() {
        ballot.addVote(1, true, true, false);
        ballot.addVote(2, true, false, false);
        assertThat(ballot.isWon(true)).isFalse();
        ballot.addVote(3, true, false, true);
        assertThat(ballot.isWon(true)).isTrue();
    }

    @Test
    void twoEmptyDisksElectOnlyForAnEmptyLog() {
        ballot.addVote(1, true, true, false);
        ballot.addVote(2, true, false, true);
        ballot.addVote(3, true, false, true);
        assertThat(ballot.isWon(true)).isFalse();
        assertThat(ballot.isWon(false)).isTrue();
    }

    @Test
    void confirmedMemberThatHasStoredNothingIsNoEmptyDisk() {
        ballot.addVote(1, true, false, false);
        ballot.addVote(2, true, true, true);
        ballot.addVote(3, true, false, true);
        assertThat(ballot.isWon(true)).isTrue();
    }

    @Test
    void learnerWithALongerLogDoesNotPreventAnElection() {
        Ballot growing = new Ballot(1, false, List.of(1, 2), THREE_NODES);
        growing.addVote(1, true, false, false);
        growing.addVote(3, false, false, false);
        growing.addLearner(3);
        growing.addLearner(2);
        assertThat(growing.isWon(true)).isFalse();
        growing.addVote(2, true, false, false);
        assertThat(growing.isWon(true)).isTrue();
    }

    @Test
    void unanimityIncludesTheTargetMembers() {
        Ballot grown = new Ballot(1, false, List.of(1), List.of(1, 2));
        grown.addVote(1, true, false, false);
        assertThat(grown.isWon(true)).isFalse();
        grown.addVote(2, true, false, true);
        assertThat(grown.isWon(true)).isTrue();
    }

    @Test
    void threeRestartedVotersDoNotWaitForANewcomerUnlessItReplacesOne() {
        Ballot adding = new Ballot(1, false, THREE_NODES, List.of(1, 2, 3, 4));
        Ballot replacing = new Ballot(1, false, THREE_NODES, List.of(1, 2, 4));
        for (int nodeId : THREE_NODES) {
            adding.addVote(nodeId, true, false, false);
            replacing.addVote(nodeId, true, false, false);
        }

        assertThat(adding.isWon(true)).isTrue();
        assertThat(replacing.isWon(true)).isFalse();
    }

    @Test
    void oneUnsyncedVoteCompletesUnanimityIfTheOthersAreAMajority() {
        Ballot ballot = new Ballot(1, false, List.of(1, 2, 3), List.of(1, 2, 3));
        ballot.addVote(1, true, true, false);
        ballot.addUnsyncedVote(2);
        ballot.addUnsyncedVote(3);
        assertThat(ballot.isWon(true)).isFalse();
        ballot.addVote(2, true, false, false);
        assertThat(ballot.isWon(true)).isTrue();

        Ballot twoVoterBallot = new Ballot(2, false, List.of(1, 2), List.of(1, 2));
        twoVoterBallot.addVote(1, true, true, false);
        twoVoterBallot.addUnsyncedVote(2);
        assertThat(twoVoterBallot.isWon(true)).isFalse();
    }
}
