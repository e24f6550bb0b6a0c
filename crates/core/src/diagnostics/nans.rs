//! The calls that have lately made small results which seem to contain a NaN, each with the call where that began.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::{CallSketch, ResultId};

const WITH_NAN: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct Nans {
    /// Each with the earliest call that its NaN has been traced to.
    with_nan: BTreeMap<ResultId, (Arc<CallSketch>, Arc<CallSketch>)>,
    nan_order: VecDeque<ResultId>,
}

impl Nans {
    pub fn call_of(&self, result: ResultId) -> Option<&CallSketch> {
        self.with_nan.get(&result).map(|(call, _)| &**call)
    }

    pub fn source_of(&self, result: ResultId) -> Option<&CallSketch> {
        self.with_nan.get(&result).map(|(_, source)| &**source)
    }

    /// `handles` are all those that the call was given.
    pub fn note(&mut self, mut call: CallSketch, handles: &[ResultId]) {
        let earlier = handles.iter().find_map(|handle| self.with_nan.get(handle));
        if let Some((input, _)) = earlier.filter(|(input, _)| !call.inputs.contains(&input.result)) {
            call.inputs.insert(0, input.result);
        }
        let call = Arc::new(CallSketch { has_nan: true, ..call });
        let source = earlier.map_or(&call, |(_, source)| source).clone();
        self.nan_order.push_back(call.result);
        self.with_nan.insert(call.result, (call, source));
        for oldest in self.nan_order.drain(..self.nan_order.len().saturating_sub(WITH_NAN)) {
            self.with_nan.remove(&oldest);
        }
    }
}

/// Whether it has the eight bytes of a double's usual NaN, in either order. That needs no knowledge of the value's format,
/// and is only ever shown as a hint.
pub(crate) fn seems_to_have_nan(value: &[u8]) -> bool {
    let is_nan = |bytes: &[u8]| {
        matches!(bytes, [0, 0, 0, 0, 0, 0, 0xF8, 0x7F | 0xFF] | [0x7F | 0xFF, 0xF8, 0, 0, 0, 0, 0, 0])
    };
    value.contains(&0xF8) && value.windows(8).any(is_nan)
}
