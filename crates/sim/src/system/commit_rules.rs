//! An operator who changes `tuning.commit` back and forth, and reloads one node after another.

use std::time::Duration;

use cluster::CommitRule;
use order::Time;

use super::{Feature, World};
use crate::dice::Dice;

pub struct RuleChanger {
    dice: Dice,
    rule: CommitRule,
    /// The longest that a rule stays, and when the present one ends.
    stay: Duration,
    ends: Duration,
}

impl RuleChanger {
    pub fn new(world: &World, seed: u64) -> RuleChanger {
        let mut dice = Feature::Nearest.dice(seed);
        let stay = dice.millis(&[1000, 5000, 600_000]);
        RuleChanger { ends: world.now() + dice.up_to(stay), dice, rule: world.plan().commit, stay }
    }

    pub fn poll(&mut self, world: &mut World) {
        if world.now() >= self.ends {
            // Most of the time goes to the rule that other seeds do not have.
            let (rule, stay) = match self.rule {
                CommitRule::Majority => (CommitRule::Nearest, self.stay),
                CommitRule::Nearest => (CommitRule::Majority, self.stay / 4),
            };
            (self.rule, self.ends) = (rule, world.now() + self.dice.up_to(stay));
        }
        if self.dice.chance(0.1) {
            world.set_commit_rule(self.dice.below(world.plan().nodes()), self.rule);
            world.has_had_pairs = world.has_had_pairs
                || world.replicas().any(|(_, it)| {
                    it.order().unapplied(Time::ZERO, Time::MAX).any(|it| it.may_be_saved_by_pair())
                });
        }
    }
}

impl World {
    /// Edits a node's cluster file, and has it reload if it is up. A node that is paused is left as it is.
    pub fn set_commit_rule(&mut self, node: usize, rule: CommitRule) {
        let (now, machine) = (self.net.now, &mut self.nodes[node]);
        let is_paused = machine.process.as_ref().is_some_and(|it| !it.is_running(now));
        if machine.commit != rule && !is_paused {
            self.net.trace(|| format!("n{node} gets the commit rule {rule:?}"));
            machine.commit = rule;
            if let Some(process) = &mut machine.process {
                process.replica_side.allow_pairs(rule == CommitRule::Nearest);
            }
        }
    }
}
