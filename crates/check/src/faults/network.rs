//! Faults of the links between regions.

use anyhow::{Result, ensure};
use cluster::{CommitRule, Config};
use lab::local::{Fault, Impairment, LOG_ONLY_REGION, REGIONS};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Act;

pub(super) fn cut(region: &str, other: Option<&str>, one_way: bool) -> Fault {
    Fault::Cut { region: region.to_owned(), other: other.map(str::to_owned), one_way }
}

fn impair(region: &str, other: Option<&str>, how: Impairment) -> Fault {
    Fault::Slow { region: region.to_owned(), other: other.map(str::to_owned), how }
}

impl Act<'_> {
    /// Replaces this act's faults, and leaves those of others in force.
    pub(super) fn set_links(&self, faults: &[Fault]) -> Result<()> {
        let mut all = self.injector.network.lock().unwrap();
        all.retain(|(owner, _)| *owner != self.strike.seed);
        all.extend(faults.iter().map(|fault| (self.strike.seed, fault.clone())));
        self.cluster.heal_except(&Vec::from_iter(all.iter().map(|(_, fault)| fault.clone())))
    }

    pub(super) fn hold_links(&mut self, faults: &[Fault]) -> Result<()> {
        self.set_links(faults)?;
        self.hold();
        self.set_links(&[])
    }

    fn isolate(&mut self, faults: &[Fault]) -> Result<()> {
        self.aim_at(self.region);
        self.window.isolated = vec![self.region.to_owned()];
        self.hold_links(faults)
    }

    /// A link's fault strikes no node: every pop counts as elsewhere.
    fn aim_at_link(&mut self) -> &'static str {
        let other = REGIONS[self.strike.other];
        self.aim_at(&format!("{}/{other}", self.region));
        other
    }

    pub(super) fn cut_region(&mut self) -> Result<()> {
        self.isolate(&[cut(self.region, None, false)])
    }

    pub(super) fn cut_outbound(&mut self) -> Result<()> {
        self.window.is_outbound = true;
        self.isolate(&[cut(self.region, None, true)])
    }

    pub(super) fn cut_inbound(&mut self) -> Result<()> {
        let others =
            REGIONS.into_iter().chain([LOG_ONLY_REGION]).filter(|&other| other != self.region);
        self.isolate(&Vec::from_iter(others.map(|other| cut(other, Some(self.region), true))))
    }

    pub(super) fn strand_node(&mut self) -> Result<()> {
        self.hold_links(&[Fault::Strand { target: self.node.to_owned() }])
    }

    pub(super) fn cut_link(&mut self) -> Result<()> {
        let (other, one_way) = (self.aim_at_link(), self.random.random_ratio(1, 3));
        self.window.remark = if one_way { "one way" } else { "" }.into();
        self.hold_links(&[cut(self.region, Some(other), one_way)])
    }

    pub(super) fn split(&mut self) -> Result<()> {
        let side = [self.region, REGIONS[self.strike.other]];
        self.aim_at("all");
        self.window.target = side.join("+");
        let rule = Config::load(&self.cluster.config_path())?.tuning.commit;
        self.window.leaves_pairs = rule == CommitRule::Nearest && !self.window.has_log_only;
        // A log-only node makes a majority of the other side.
        let isolated = if self.window.has_log_only { &side[..] } else { &REGIONS };
        self.window.isolated = isolated.iter().map(|&it| it.to_owned()).collect();
        let others =
            REGIONS.into_iter().chain([LOG_ONLY_REGION]).filter(|region| !side.contains(region));
        let cuts = others.flat_map(|other| side.map(|region| cut(region, Some(other), false)));
        self.hold_links(&Vec::from_iter(cuts))
    }

    pub(super) fn form_line(&mut self) -> Result<()> {
        let mut line = REGIONS;
        line.shuffle(&mut self.random);
        self.aim_at(&line.join("/"));
        self.hold_links(&[[0, 2], [0, 3], [1, 3]].map(|[a, b]| cut(line[a], Some(line[b]), false)))
    }

    pub(super) fn rove(&mut self) -> Result<()> {
        self.aim_at("all");
        self.repeat(|act| {
            let region = REGIONS[act.random.random_range(0..REGIONS.len())];
            act.set_links(&[cut(region, None, false)])?;
            act.sleep(150..900);
            act.set_links(&[])?;
            act.sleep(0..400);
            Ok(())
        })
    }

    pub(super) fn flap(&mut self) -> Result<()> {
        self.aim_at(self.region);
        let other = self.random.random::<bool>().then(|| self.aim_at_link());
        self.repeat(|act| {
            act.set_links(&[cut(act.region, other, false)])?;
            act.sleep(50..500);
            act.set_links(&[])?;
            act.sleep(50..500);
            Ok(())
        })
    }

    fn impair_region(&mut self, how: Impairment, remark: String) -> Result<()> {
        self.aim_at(self.region);
        self.window.remark = remark;
        self.hold_links(&[impair(self.region, None, how)])
    }

    pub(super) fn slow_links(&mut self) -> Result<()> {
        let how = Impairment {
            delay_ms: self.random.random_range(0..1000),
            jitter_ms: self.random.random_range(0..150),
            loss_percent: self.random.random_range(0..=5).into(),
            ..Impairment::default()
        };
        let remark = format!(
            "+{} ms, jitter {} ms, {}% loss",
            how.delay_ms, how.jitter_ms, how.loss_percent
        );
        self.impair_region(how, remark)
    }

    pub(super) fn lose_packets(&mut self) -> Result<()> {
        let loss_percent = [0.1, 1.0, 3.0, 10.0][self.random.random_range(0..4)];
        let burst_ms = [0, 10, 50, 200][self.random.random_range(0..4)];
        let how = Impairment { loss_percent, burst_ms, ..Impairment::default() };
        self.impair_region(how, format!("{loss_percent}% loss, bursts of {burst_ms} ms"))
    }

    pub(super) fn block_udp(&mut self) -> Result<()> {
        self.aim_at(self.region);
        let other = self.random.random::<bool>().then(|| self.aim_at_link());
        let how = Impairment { block_udp: true, ..Impairment::default() };
        let firewall = [impair(self.region, other, how)];
        if self.random.random() {
            return self.hold_links(&firewall);
        }
        self.window.remark = "on and off".into();
        self.repeat(|act| {
            act.set_links(&firewall)?;
            act.sleep(50..800);
            act.set_links(&[])?;
            act.sleep(50..1500);
            Ok(())
        })
    }

    pub(super) fn shrink_packets(&mut self) -> Result<()> {
        let bytes = [600, 1280, 1400][self.random.random_range(0..3)];
        let how = Impairment { largest_packet: Some(bytes), ..Impairment::default() };
        self.impair_region(how, format!("{bytes} bytes"))
    }

    pub(super) fn forge_packets(&mut self) -> Result<()> {
        let how = Impairment { forge_udp: true, ..Impairment::default() };
        self.impair_region(how, String::new())
    }

    /// What a region must do to go on writing to Redis while it cannot reach the primary.
    pub(super) fn fail_over(&mut self) -> Result<()> {
        let index = if self.strike.region == 0 { self.strike.other } else { self.strike.region };
        let (region, endpoints) = (REGIONS[index], &self.injector.load.endpoints);
        let replica = self.cluster.peer_addr(region, region)?;
        let primary = self.cluster.peer_addr(region, REGIONS[0])?.port().to_string();
        let follow = |whom: [&str; 2]| {
            let reply = lab::Client::connect(replica)?.call(&["REPLICAOF", whom[0], whom[1]])?;
            ensure!(!reply.is_error(), "REPLICAOF got {reply:?}");
            Ok(())
        };
        self.region = region;
        self.set_links(&[cut(region, None, false)])?;
        follow(["NO", "ONE"])?;
        let usual = std::mem::replace(&mut endpoints.write().unwrap()[index].writes, replica);
        self.cut_region()?;
        endpoints.write().unwrap()[index].writes = usual;
        follow(["127.0.0.1", &primary])
    }
}
