//! `waybill upgrade`: says how far an upgrade has got, and finishes it.

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, ShardId};
use monitor::{Levels, words};
use node::http::{SURVEY_TIMEOUT, survey};

use crate::login::LoginArgs;
use crate::rebalance::admin::Admin;
use crate::status::ClusterFile;

#[derive(clap::Args)]
#[command(
    after_help = "Restart the nodes with the new program, one at a time. They go on computing what \
    the old one did, so any of them can go back. With --finish, this exits with 1 and changes nothing \
    while a node runs an older program or does not answer."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Bring the new release's commands into force. After that no node can go back to the old one
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    login: LoginArgs,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (config, credentials) = (Config::load(&self.cluster.path())?, self.login.credentials());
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
