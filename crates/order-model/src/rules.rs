//! Switches. With none set, the model runs the final rules.

macro_rules! switches {
    ($($name:ident: $what:expr,)*) => {
        #[derive(Clone, Copy, Default)]
        pub struct Off { $(pub $name: bool,)* }
        pub const ALL: [(&str, &str); [$($what),*].len()] = [$((stringify!($name), $what),)*];
        impl Off {
            pub fn new(switch: Option<&str>) -> Off {
                Off { $($name: switch == Some(stringify!($name)),)* }
            }
        }
    };
}
switches! {
    // One rule removed.
    vouch: "horizon ignores the q-th highest time",
    fence_sync: "a fence is reported before its fsync",
    highest_s: "propose the lowest s reported",
    hold: "accept a seal without holding the lane",
    knock_quorum: "start a term with q-1 answers",
    knock_sync: "a knock is answered before its fsync",
    cv: "no crash vectors at all",
    cv_seen: "old boots' seen still counts",
    cv_time: "old boots' times still vouch",
    cv_knock: "old boots' knock answers still count",
    cv_seal: "old boots' fences and accepts still count",
    cv_promise: "old boots' promises still count",
    ceiling: "no clock ceiling: restart above the log only",
    merge: "start-up merges boots only",
    merge_lanes: "start-up does not merge lanes",
    merge_terms: "start-up does not merge bare terms",
    merge_fences: "start-up does not merge fences",
    merge_accepts: "start-up does not merge accepted seals",
    merge_clock: "start-up does not merge the clock",
    merge_sync: "start-up ends before the merge is on disk",
    start_quorum: "start-up asks n-q peers",
    confirm: "start-up does not ask the same boots twice",
    // Simpler rules that a first draft of the protocol had, or seemed to allow.
    t_no_terms: "envelopes have no terms field; seen[j].term stands in",
    t_closed_beat: "a restarted replica's beat names its lane's last seq",
    t_ballot: "ballots do not contain the boot",
    t_merge_seen: "merged lanes raise seen in a fenced term",
    t_skip_terms: "promised(j) looks at the newest term only",
    t_fenced_idle: "a fenced replica need not finish the seal",
    t_seal_top: "only the newest term of a lane is ever suspected",
    t_ghost: "a running replica ignores a higher boot of itself",
    t_ignore_data: "envelopes of an older boot are ignored",
    t_start: "ask, then record a bare boot number (answers tied to this start)",
    t_start_stale: "the same, and answers to earlier starts count",
    // Each of these changes one rule of `--pairs`, and needs that flag.
    p_start: "a start waits for no partner",
    p_start_own: "a start does not wait for the peers that its own lane names",
    p_start_theirs: "a start does not wait for the owners of lanes that name it",
    p_start_fenced: "a start takes a fence for an accepted end",
    p_named: "any peer makes a pair, named or not",
    p_names_itself: "an envelope names its own partners, not those of the next",
    p_in_turn: "a pair saves an envelope before the one ahead of it is saved",
    p_owner: "two partners make a pair without the owner",
    p_first: "a pair saves the first envelope of a term",
    p_false_proof: "an old disk passes for one that is known not to be old",
    p_five: "pairs count in a shard of five",
    p_stale_word: "a last word leaves out the last envelope sent",
    p_early_word: "a last word is sent for a process that still runs",
    // Outside the fault model, to show where it ends.
    x_two_disks: "two old or empty disks at once",
    x_bare_majority: "odd n: only q replicas are up, and one must start",
}
