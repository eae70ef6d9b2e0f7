//! `waybill upgrade`: says how far an upgrade has got, and finishes it.

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, ShardId};
use monitor::{Levels, words};
use node::http::{SURVEY_TIMEOUT, survey};
use node::news::Relay;
use node::news::message::Ask;

use crate::fleet::{Roll, list, machines};
use crate::login::LoginArgs;
use crate::rebalance::admin::Admin;
use crate::status::ClusterFile;

#[derive(clap::Args)]
#[command(
    after_help = "Install the new program, and run `waybill restart`. The nodes go on computing what \
    the old one did, so any of them can go back. With --finish, this exits with 1 and changes nothing \
    while a node runs an older program or does not answer."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Bring the new release's commands and fixes into force. After that no node can go back to the old one
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    login: LoginArgs,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (config, credentials) = self.login.locate(&self.cluster)?;
        node::raise_file_limit();
        let nodes = Vec::from_iter(config.node_ids());
        let levels = Levels::new(&config, &survey(&config, &nodes, SURVEY_TIMEOUT)?);
        if let Some(obstacle) = levels.obstacle.as_ref().filter(|_| self.finish) {
            bail!("the upgrade cannot be finished while {obstacle}. Nothing was changed");
        }
        let is_known = |shard: &ShardId| levels.shards.values().any(|it| it.contains(shard));
        let unknown = Vec::from_iter(config.shard_ids().filter(|shard| !is_known(shard)));
        ensure!(
            unknown.is_empty(),
            "no replica of {} answers; see `waybill status`",
            words::shards(&unknown)
        );
        if !self.finish {
            println!("{}", levels.summary);
            return Ok(());
        }
        let (level, own) = (levels.newest, node::Level::OF_THIS_BUILD.0);
        ensure!(
            level >= own,
            "every node runs an older release, of level {level}, and this one has level {own}. \
             Restart them with it first. Nothing was changed"
        );
        check_programs(&config, &mut Relay::new(&config, &credentials)?)?;
        let mut admin = Admin::new(&config, &credentials, nodes);
        for shard in levels.unfinished() {
            admin
                .upgrade(shard, level)
                .context("not every shard has been raised; run this again")?;
        }
        println!("The upgrade is finished: every shard runs at level {level}.");
        Ok(())
    }
}

/// Reports leave out the spares, and releases of one level. A spare that is down is refused a seat if it proves older.
fn check_programs(config: &Config, relay: &mut Relay) -> Result<()> {
    let roll = Roll::call(relay, &machines(config), Ask::Condition(()))?;
    let release = |name: &String| {
        let it = &roll.conditions[name];
        (it.level, Vec::from_iter(it.version.split(['.', '-']).map(|it| it.parse::<u32>().ok())))
    };
    let newest = roll.conditions.keys().map(release).max();
    let older =
        roll.conditions.keys().filter(|name| Some(release(name)) < newest).cloned().collect();
    let obstacles = [
        (older, "an older release runs on"),
        (roll.silent_holders(config), "there is no answer from"),
    ];
    for (names, trouble) in obstacles {
        let (is_clear, names) = (names.is_empty(), list(&names));
        ensure!(
            is_clear,
            "the upgrade cannot be finished while {trouble} {names}. Nothing was changed"
        );
    }
    Ok(())
}
