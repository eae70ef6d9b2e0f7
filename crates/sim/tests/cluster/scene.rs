//! Shorthand for scripted runs of finite nodes under load.

use std::ops::{Deref, DerefMut};

use waybill_sim::dice::Dice;
use waybill_sim::system::load::{Load, Span, Traffic};
use waybill_sim::system::{Plan, Side};

use super::script::{Script, millis};

pub struct Scene {
    pub script: Script,
    pub load: Load,
}

impl Scene {
    pub fn new(plan: Plan) -> Scene {
        Scene { script: Script::new(plan), load: Load::new(Dice::new(1)) }
    }

    pub fn add(&mut self, traffic: Traffic) {
        self.load.add(&self.script, traffic);
    }

    /// Starts a queue with this many pops and pushes a second on each of the shard's own nodes.
    pub fn add_queue(&mut self, shard: usize, rate_each: f64) {
        let nodes = self.file().hosts(shard).to_vec();
        self.load.add_queue(&self.script, &nodes, shard, rate_each);
    }

    /// Runs under the load for this many milliseconds. It prints how busy each node's two threads were.
    pub fn run(&mut self, time: u64) -> Span {
        let used = |scene: &Scene| {
            let of_node = |node| [Side::Gateway, Side::Replicas].map(|it| scene.cpu_time(node, it));
            Vec::from_iter((0..scene.plan().nodes()).map(of_node))
        };
        let before = used(self);
        let span = self.load.run_for(&mut self.script, millis(time)).unwrap();
        let shares = used(self).into_iter().zip(before).map(|(after, before)| {
            [0, 1].map(|it| after[it].saturating_sub(before[it]).div_duration_f64(millis(time)))
        });
        println!("{span:.1?}: {:.2?}", Vec::from_iter(shares));
        span
    }

    /// Ends the load, and waits for its last replies.
    pub fn finish_load(&mut self) {
        self.load.finish(&mut self.script).unwrap();
    }

    /// Waits for the load's last replies, and holds the run against every other promise.
    pub fn end(mut self) {
        self.load.stop(&mut self.script).unwrap();
        // These are timed as if the nodes had no work, which is so until they must close the load's connections.
        let first = self.history.calls.len();
        self.write_everywhere("after-load");
        (first..self.history.calls.len()).for_each(|call| _ = self.script.finish(call..call + 1));
        self.finish_load();
        self.run(500);
        self.script.end();
    }
}

impl Deref for Scene {
    type Target = Script;
    fn deref(&self) -> &Script {
        &self.script
    }
}

impl DerefMut for Scene {
    fn deref_mut(&mut self) -> &mut Script {
        &mut self.script
    }
}
