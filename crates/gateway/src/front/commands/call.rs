//! What a command that the gateway runs itself can see, and what it can ask for.

use std::time::Duration;

use resp::{Args, Reply};

use crate::event::Attempt;
use crate::front::connection::Profile;
use crate::node::pubsub::PubSub;
use crate::node::readers::roster::Roster;
use crate::node::server::Server;
use crate::pipeline::plan::{DataCommand, Plan, Planned, Planner, Work};
use crate::shards::Shards;

pub struct Call<'a> {
    pub now: Duration,
    pub profile: &'a mut Profile,
    pub server: &'a mut Server,
    pub shards: &'a Shards,
    pub pubsub: &'a mut PubSub,
    pub readers: &'a Roster,
}

impl Call<'_> {
    pub fn planner(&self) -> Planner<'_> {
        let Profile { database, protocol, .. } = *self.profile;
        let cache_keys = &self.server.config.cache_keys;
        Planner { map: self.shards.map(), cache_keys, database, protocol }
    }

    /// Plans a command that any shard with slots can run, and passes over those that are out of reach.
    pub fn plan_anywhere(&self, command: DataCommand) -> Result<Planned, Reply> {
        Ok(self.send_anywhere(self.planner().command(command)?))
    }

    pub fn send_anywhere(&self, mut planned: Planned) -> Planned {
        let map = self.shards.map();
        let slot = match &mut planned {
            Planned::Read { slot, .. } => slot,
            Planned::Other(Plan { work: Work::One(piece), .. }) => &mut piece.slot,
            Planned::Other(_) => return planned,
        };
        let (usual, runs) = (map.owner(*slot), |it| self.shards.get(it).writer().is_some());
        if !runs(usual) {
            let others = map.shards().filter(|&shard| shard > usual).chain(map.shards());
            let first = others.filter(|&it| runs(it)).find_map(|it| map.slots(it).first());
            *slot = first.unwrap_or(*slot);
        }
        planned
    }
}

/// What the connection must do for a command.
pub enum Action {
    Reply(Reply),
    /// Reply `QUEUED`. The transaction keeps a reply of this size, which took time to make.
    Queued {
        reply: Reply,
        kept_bytes: usize,
    },
    /// Reply, and forget the failures of earlier writes.
    BeginPipeline(Reply),
    /// Reply, and then close.
    Close(Reply),
    /// Do not reply, to this command or the next.
    SkipReply,
    /// Replies are wanted again, and this command's own is the first.
    ResumeReplies,
    /// The client has said that it reads its replies and then leaves.
    Quit,
    Send(Planned),
    /// Its replies will be among the connection's notices. A command with very many names is done in
    /// parts, and the `rest` is deferred.
    Confirm {
        rest: Option<Args>,
    },
    /// Try again once every earlier command has been answered.
    Defer(Args),
    /// Ping the homes that have been silent, and try again shortly.
    CheckHomes(Args),
    /// Try again once the password has been checked.
    CheckPassword(Attempt, Args),
    /// Have the gateway run a `CLIENT` command that needs to see connections from outside.
    Survey(Args),
}

impl From<Reply> for Action {
    fn from(reply: Reply) -> Action {
        Action::Reply(reply)
    }
}

impl From<Plan> for Action {
    fn from(plan: Plan) -> Action {
        Action::Send(Planned::Other(plan))
    }
}

/// An `Err` is a reply like any other, so that `?` can return one.
pub type Handled = Result<Action, Reply>;
