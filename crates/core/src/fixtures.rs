//! What the unit tests of several parts need.

use std::sync::Arc;

use crate::{FunctionId, Job, JobId, NodeId, Profile, Resources, Template, TemplateId, Time};

pub(crate) fn at_ms(millis: u64) -> Time {
    Time { micros: millis * 1000 }
}

pub(crate) fn profile(cpus: u64) -> Arc<Profile> {
    Arc::new(Profile {
        is_spot: false,
        resources: Resources::cpus(cpus),
        hostname: String::new(),
        pid: 0,
        program: String::new(),
        started: Default::default(),
        has_driver: false,
        platform: Default::default(),
        site: Default::default(),
        store_bytes: 1 << 20,
    })
}

pub(crate) fn template(driver: u64, weight: u64, needs: Resources) -> Arc<Template> {
    let job = Arc::new(Job { weight, ..Job::new(JobId::of_driver(NodeId(driver))) });
    Arc::new(Template { needs, ..Template::new(TemplateId(0), FunctionId(0), job, "f") })
}
