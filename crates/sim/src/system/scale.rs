//! One very large cluster, which serves a checked load while a shard gives its slots away.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anstream::println;
use clap::Args;
use cluster::ShardId;

use super::history::{Ask, Reads};
use super::workload::Workload;
use super::world::Traffic;
use super::{Plan, Verdict, World, judge, promise};
use crate::dice::Dice;

const STEP: Duration = Duration::from_millis(2);
/// How long the load runs before the move, and after it.
const CALM: Duration = Duration::from_secs(1);
const MOVE_MAX: Duration = Duration::from_secs(20);

/// Move slots in one large cluster under load, judge what its clients saw, and count its messages
#[derive(Args)]
pub struct Scale {
    /// Each has a node in each of four regions
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u16).range(2..=1000))]
    shards: u16,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

impl Scale {
    pub fn run(self) -> ExitCode {
        match self.play() {
            Ok(()) => ExitCode::SUCCESS,
            Err(violation) => {
                println!("seed {} breaks {violation}", self.seed);
                ExitCode::FAILURE
            }
        }
    }

    fn play(&self) -> Verdict {
        let (began, mut dice) = (Instant::now(), Dice::new(self.seed));
        let batch_interval = Duration::from_millis(4);
        let plan = Plan { moves_slots: true, batch_interval, ..Plan::new(self.shards.into(), 4) };
        let mut world = World::new(plan.clone(), dice.bits());
        world.wait_until_whole()?;
        println!("{} nodes serve, with {} gateway links", plan.nodes(), world.net.links.len());
        let mut workload = Workload::new(&world, false, 1, Dice::new(dice.bits()));
        workload.add_apps(plan.shards, world.now());
        let mut serve = |name: &str, world: &mut World, is_over: &dyn Fn(&World) -> bool| {
            let (start, calls) = (world.now(), world.history.calls.len());
            world.traffic = Default::default();
            while !is_over(world) {
                promise!("progress", world.now() < start + MOVE_MAX, "it never ends {name}");
                workload.poll(world);
                world.run_for(STEP)?;
            }
            let (time, calls) = (world.now() - start, world.history.calls.len() - calls);
            let each = |count: u64| count as f64 / time.as_secs_f64() / plan.nodes() as f64;
            let Traffic { peer, clock, link } = world.traffic;
            println!(
                "{name}: {calls} calls in {time:.1?}; messages a second to each node: {:.0} from \
                 peers, {:.0} about the clock, {:.0} on gateway links ({:.0?} of real time so far)",
                each(peer),
                each(clock),
                each(link),
                began.elapsed()
            );
            Verdict::Ok(())
        };
        let end = world.now() + CALM;
        serve("before the move", &mut world, &|it| it.now() >= end)?;

        let operator = world.connect(0, Reads::Linearizable, Duration::ZERO);
        let slots = cluster::founding_slots(ShardId(0), plan.shards);
        world.send(operator, vec![Ask::Setting(format!("WB.MOVE START 0 1 {slots}"))]);
        let is_drained = |it: &World| it.replicas().all(|(shard, it)| shard > 0 || it.is_drained());
        serve("during the move", &mut world, &is_drained)?;

        let end = world.now() + CALM;
        serve("after the move", &mut world, &|it| it.now() >= end)?;
        world.wind_down_briefly()?;
        println!("clean in {:.0?}: {:?}", began.elapsed(), judge::judge(&world)?);
        Ok(())
    }
}
