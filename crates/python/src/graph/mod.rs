//! The mutable objects that a job's variables lead to, as a graph.
//!
//! Each object is read once, however many variables lead to it, and again only after it has changed. `encoder` reads an
//! object, and `shape` makes the digests from the numbers alone.
#![allow(unsafe_code)]

mod encoder;
mod shape;

use std::sync::atomic::Ordering::Relaxed;

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFrozenSet, PySet};
use pyo3::{PyTraverseError, PyVisit, ffi, intern};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::encoder::Encoder;
use self::encoder::{Encoding, Object, Reading};
use self::shape::{Finding, NodeId, Shape};
use crate::parts::Parts;

#[pyclass(module = "tenure._native")]
#[derive(Default)]
pub struct Graph {
    shape: Shape,
    entries: Vec<Option<Entry>>,
    /// By an object's address, or by the key of the memory under an array.
    nodes: FxHashMap<usize, NodeId>,
    free: Vec<NodeId>,
    /// Each node whose label has ever had a path relative to one of the job's folders.
    #[pyo3(get)]
    with_roots: FxHashSet<NodeId>,
}

/// They go back to Python to be freed, since that may run any code.
type Dropped = FxHashMap<NodeId, Py<PyAny>>;

struct Entry {
    object: Py<PyAny>,
    key: usize,
    needs: Option<Py<PyAny>>,
    /// Whether only a constant led to it at the last `keep`.
    is_unwatched: bool,
}

#[pymethods]
impl Graph {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn __len__(&self) -> usize {
        self.nodes.len()
    }

    fn __getitem__(&self, node: NodeId) -> Option<&Py<PyAny>> {
        Some(&self.entries.get(node)?.as_ref()?.object)
    }

    fn objects(&self) -> Vec<&Py<PyAny>> {
        self.entries.iter().flatten().map(|it| &it.object).collect()
    }

    fn find(&self, key: usize) -> Option<NodeId> {
        self.nodes.get(&key).copied()
    }

    /// For an object that it does not have, and that is then to be read.
    fn insert(&mut self, key: usize, object: Py<PyAny>) -> NodeId {
        let node = self.free.pop().unwrap_or_else(|| {
            self.entries.push(None);
            self.entries.len() - 1
        });
        self.entries[node] = Some(Entry { object, key, needs: None, is_unwatched: false });
        self.nodes.insert(key, node);
        self.shape.set(node, 0, Vec::new());
        node
    }

    /// Reads these nodes, and all that they lead to as far as that is new. `owner` is the `Objects` that has this graph.
    fn read<'py>(
        this: &Bound<'py, Self>,
        owner: Object<'py>,
        mut unread: Vec<NodeId>,
        parts: Option<Bound<'py, Parts>>,
    ) -> PyResult<()> {
        let py = this.py();
        let contents = owner.getattr(intern!(py, "contents"))?;
        let encoder = contents.getattr(intern!(py, "encoder"))?.cast_into::<Encoder>()?;
        let encoding = Encoding::new(encoder.get(), contents);
        let _pause = CollectorPause::begin(py);
        while let Some(node) = unread.pop() {
            let Some(object) = this.try_borrow()?.__getitem__(node).map(|it| it.bind(py).clone()) else {
                continue;
            };
            let mut hold = |it: &Object<'py>| {
                parts.iter().for_each(|parts| parts.get().add(node, it));
                Ok(())
            };
            let roots_met = encoder.get().roots_met.load(Relaxed);
            let plain = encoding.parts_of_plain(&object, &mut hold);
            let (reading, has_notes) = match plain
                .and_then(|it| it.map(|it| encoding.of_parts(&it)).transpose())
            {
                Ok(Some(reading)) => {
                    let has_notes = may_have_keys_or_caches(&encoding, &object, &reading)?;
                    (reading, has_notes)
                }
                Err(error) if !error.is_instance_of::<PyException>(py) => return Err(error),
                _ => (reading_in(&owner.call_method1(intern!(py, "read_other"), (node, &object))?)?, true),
            };
            if encoder.get().roots_met.load(Relaxed) != roots_met {
                this.try_borrow_mut()?.with_roots.insert(node);
            }
            let mut children = Vec::with_capacity(reading.children.len());
            for (position, child) in &reading.children {
                let is_memory =
                    !child.is_exact_instance_of::<PyDict>() && encoding.plan_for(child)?.is_memory;
                let key = if is_memory {
                    child.getattr(intern!(py, "key"))?.extract()?
                } else {
                    child.as_ptr().addr()
                };
                let mut graph = this.try_borrow_mut()?;
                let child = graph.find(key).unwrap_or_else(|| {
                    let new = graph.insert(key, child.clone().unbind());
                    unread.push(new);
                    new
                });
                children.push((*position, child));
            }
            this.try_borrow_mut()?.set(node, reading.label, children, reading.needs.map(Bound::unbind));
            if has_notes {
                owner.call_method1(intern!(py, "note_keys_and_caches"), (node, object))?;
            }
        }
        Ok(())
    }

    /// As `read`, for nodes that have been read before. Returns whether any has another label or other children.
    fn read_again<'py>(
        this: &Bound<'py, Self>,
        owner: Object<'py>,
        nodes: Vec<NodeId>,
        parts: Option<Bound<'py, Parts>>,
    ) -> PyResult<bool> {
        let contents =
            |graph: PyRef<'_, Self>| nodes.iter().map(|&it| graph.shape.content_of(it)).collect::<Vec<_>>();
        let before = contents(this.try_borrow()?);
        Self::read(this, owner, nodes.clone(), parts)?;
        Ok(contents(this.try_borrow()?) != before)
    }

    /// Lets go of what the roots no longer lead to, and returns those nodes with their objects. It also returns `parts`
    /// without them, and without what only a constant leads to.
    fn keep<'py>(
        this: &Bound<'py, Self>,
        roots: Vec<NodeId>,
        constants: Vec<NodeId>,
        parts: Bound<'py, Parts>,
    ) -> PyResult<(Dropped, Bound<'py, Parts>)> {
        let (py, mut guard, mut dropped) = (this.py(), this.try_borrow_mut()?, FxHashMap::default());
        let Self { shape, entries, nodes, free, .. } = &mut *guard;
        let (is_live, is_watched) = (shape.marked(&roots, &[]), shape.marked(&roots, &constants));
        let is_whole = entries.iter().zip(&is_watched).all(|(entry, &it)| it || entry.is_none());
        for (node, place) in entries.iter_mut().enumerate() {
            if let Some(entry) = place.take_if(|_| !is_live[node]) {
                nodes.remove(&entry.key);
                shape.set(node, 0, Vec::new());
                free.push(node);
                dropped.insert(node, entry.object);
            } else if let Some(entry) = place {
                entry.is_unwatched = !is_watched[node];
            }
        }
        drop(guard);
        if is_whole {
            return Ok((dropped, parts));
        }
        let kept = parts.get().filtered(py, |node| is_watched[node]);
        Ok((dropped, Bound::new(py, kept)?))
    }

    fn is_watched(&self, node: NodeId) -> bool {
        self.entries[node].as_ref().is_some_and(|it| !it.is_unwatched)
    }

    /// Whether an object must be watched that has not been since it was read.
    fn has_left_a_constant(&self, roots: Vec<NodeId>, constants: Vec<NodeId>) -> bool {
        !self.shape.reachable(&roots, &constants).into_iter().all(|it| self.is_watched(it))
    }

    /// The sets of modules that are named by what the roots lead to.
    fn needs(&self, roots: Vec<NodeId>) -> Vec<&Py<PyAny>> {
        let (nodes, mut seen) = (self.shape.reachable(&roots, &[]), FxHashSet::default());
        let sets = nodes.into_iter().filter_map(|it| self.entries[it].as_ref()?.needs.as_ref());
        sets.filter(|it| seen.insert(it.as_ptr())).collect()
    }

    fn reachable(&self, roots: Vec<NodeId>, barriers: Vec<NodeId>) -> Vec<NodeId> {
        self.shape.reachable(&roots, &barriers)
    }

    /// Its label and its children, as they were when it was last read.
    fn content_of(&self, node: NodeId) -> (u64, Vec<(u64, NodeId)>) {
        self.shape.content_of(node)
    }

    fn parents_of(&self, node: NodeId) -> Vec<NodeId> {
        self.shape.parents_of(node).collect()
    }

    fn nearest(&self, roots: Vec<NodeId>, targets: Vec<NodeId>) -> Vec<Option<NodeId>> {
        self.shape.nearest(roots, targets)
    }

    fn digests(&self, roots: Vec<NodeId>, wanted: Vec<NodeId>) -> Vec<(u64, Vec<(NodeId, u64)>)> {
        self.shape.digests(roots, wanted)
    }

    fn survey(&self, modules: Vec<Vec<NodeId>>, wanted: Vec<NodeId>) -> Vec<Vec<Finding>> {
        self.shape.survey(modules, wanted)
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        self.entries.iter().flatten().try_for_each(|it| visit.call(&it.object))
    }
}

/// A reading makes a dict for each instance, and the collector would go over the whole heap many times meanwhile.
struct CollectorPause<'py> {
    _py: Python<'py>,
    was_enabled: bool,
}

impl<'py> CollectorPause<'py> {
    fn begin(py: Python<'py>) -> Self {
        // SAFETY: the GIL is held.
        Self { _py: py, was_enabled: unsafe { ffi::PyGC_Disable() } != 0 }
    }
}

impl Drop for CollectorPause<'_> {
    fn drop(&mut self) {
        if self.was_enabled {
            // SAFETY: the GIL is held.
            unsafe { ffi::PyGC_Enable() };
        }
    }
}

impl Graph {
    fn set(&mut self, node: NodeId, label: u64, children: Vec<(u64, NodeId)>, needs: Option<Py<PyAny>>) {
        self.shape.set(node, label, children);
        if let Some(entry) = &mut self.entries[node] {
            entry.needs = needs;
        }
    }
}

fn may_have_keys_or_caches<'py>(
    encoding: &Encoding<'_, 'py>,
    object: &Object<'py>,
    reading: &Reading<'py>,
) -> PyResult<bool> {
    let is_dict = object.is_exact_instance_of::<PyDict>();
    if object.is_instance_of::<PyDict>()
        || object.is_instance_of::<PySet>()
        || object.is_instance_of::<PyFrozenSet>()
    {
        // A dict's keys are at the odd positions.
        for (_, child) in reading.children.iter().filter(|it| !is_dict || it.0 % 2 == 1) {
            if encoding.plan_for(child)?.is_hashed_by_identity {
                return Ok(true);
            }
        }
    }
    Ok(!is_dict && encoding.plan_for(object)?.has_cached_properties)
}

fn reading_in<'py>(content: &Object<'py>) -> PyResult<Reading<'py>> {
    let (py, mut reading) = (content.py(), Reading::default());
    let needs = content.getattr(intern!(py, "needs"))?;
    reading.label = content.getattr(intern!(py, "label"))?.extract()?;
    reading.children = content.getattr(intern!(py, "children"))?.extract::<Vec<_>>()?.into();
    reading.needs = needs.is_truthy()?.then_some(needs);
    Ok(reading)
}
