//! Repeats a call without the Python package's checks, for as long as those would find nothing new.
//!
//! The package adds a shortcut after it has made a call whose arguments were all plain values and handles. Its signs stand
//! for all that the checks read, apart from the call's shape and the records of its handles, which the shortcut compares.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyTuple};
use pyo3::{PyTraverseError, PyVisit};
use smallvec::SmallVec;
use tenure_core::OwnerId;

use crate::actors::MethodTemplate;
use crate::arguments::plain_slot;
use crate::client::Client;
use crate::doubt;
use crate::gil_cell::GilCell;
use crate::handle::ObjectRef;
use crate::signs::Signs;
use crate::template::Template;

/// A call looks through them all, so a function that is called in more ways forgets the oldest.
const MOST_SHORTCUTS: usize = 16;
const MISSES_PER_SHORTCUT: usize = 17;

type Object<'py> = Bound<'py, PyAny>;

#[pyclass(frozen, module = "tenure._native")]
#[derive(Default)]
pub struct Shortcuts {
    known: GilCell<Arc<[Arc<Shortcut>]>>,
    miss_count: AtomicUsize,
}

struct Shortcut {
    /// The owner of its session's results. To keep the session would keep its store mapped.
    defined_in: OwnerId,
    /// A `Template` or a `MethodTemplate`.
    template: Py<PyAny>,
    positional_count: usize,
    keywords: Vec<Py<PyAny>>,
    /// The distinct records of the handles among the arguments.
    input_records: Vec<Py<PyAny>>,
    output_record: Option<Py<PyAny>>,
    records: Records,
    signs: Py<Signs>,
}

/// The tables of `tenure._script_globals.puts`, by the handles' hashes.
#[derive(FromPyObject)]
struct Records {
    #[pyo3(item(0))]
    recent: Py<PyDict>,
    #[pyo3(item(1))]
    older: Py<PyDict>,
    #[pyo3(item(2))]
    most_recent: usize,
}

#[pymethods]
impl Shortcuts {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Whether a call with these arguments could have one.
    #[staticmethod]
    fn suit(arguments: Vec<Object<'_>>) -> bool {
        arguments.iter().all(|it| it.is_exact_instance_of::<ObjectRef>() || plain_slot(it).is_some())
    }

    /// Counts a call that could have had one. To add one costs several calls and it may not last, so few misses do.
    fn is_another_due(&self) -> bool {
        let count = self.miss_count.fetch_add(1, Relaxed) + 1;
        count.is_power_of_two() || count.is_multiple_of(MISSES_PER_SHORTCUT)
    }

    /// While the signs hold, a call like this one may be submitted unchecked, and its results get `output_record`.
    fn add(
        &self,
        client: &Client,
        template: Py<PyAny>,
        call: (Bound<'_, PyTuple>, Bound<'_, PyDict>),
        records: Records,
        output_record: Option<Py<PyAny>>,
        signs: Py<Signs>,
    ) -> PyResult<()> {
        let (args, kwargs) = call;
        let Some(found) = records.of_arguments(&args, &kwargs)? else { return Ok(()) };
        let shortcut = Arc::new(Shortcut {
            defined_in: client.session.owner,
            template,
            positional_count: args.len(),
            keywords: kwargs.iter().map(|it| it.0.unbind()).collect(),
            input_records: found.into_iter().map(Bound::unbind).collect(),
            output_record,
            records,
            signs,
        });
        let (py, known) = (args.py(), self.all(args.py()));
        self.replace(py, iter::once(shortcut).chain(known.iter().cloned()).take(MOST_SHORTCUTS).collect());
        Ok(())
    }

    /// Submits the call if it has a shortcut, and otherwise returns `NotImplemented`. `life` is that of a method's actor.
    #[pyo3(signature = (client, template, args, kwargs, life=None, /))]
    fn take<'py>(
        &self,
        client: Option<&Client>,
        template: &Object<'py>,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
        life: Option<&ObjectRef>,
    ) -> PyResult<Object<'py>> {
        let py = args.py();
        let known = self.all(py);
        let (Some(client), Some(shortcut)) = (client, find(&known, template, args, kwargs)?) else {
            return Ok(py.NotImplemented().into_bound(py));
        };
        if shortcut.defined_in != client.session.owner || shortcut.signs.get().have_changed(py)? {
            self.replace(py, known.iter().filter(|it| !Arc::ptr_eq(it, shortcut)).cloned().collect());
            return Ok(py.NotImplemented().into_bound(py));
        }
        if let Some(life) = life {
            return template.cast::<MethodTemplate>()?.get().submit(life, args, kwargs);
        }
        let template = template.cast::<Template>()?.get();
        let handles = template.submit(client.open_session()?, &client.activity, args, kwargs, || Ok(true));
        let handles = handles.inspect_err(doubt::note_error)?;
        if let Some(record) = &shortcut.output_record {
            shortcut.records.note(&handles, record)?;
        }
        Ok(handles)
    }

    fn clear(&self, py: Python<'_>) {
        self.replace(py, Arc::default());
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        let known = self.known.while_collecting(&visit).borrow();
        known.iter().try_for_each(|it| visit.call(&it.signs))
    }

    fn __clear__(&self, py: Python<'_>) {
        self.clear(py);
    }
}

impl Shortcuts {
    fn all(&self, py: Python<'_>) -> Arc<[Arc<Shortcut>]> {
        Arc::clone(&self.known.get(py).borrow())
    }

    fn replace(&self, py: Python<'_>, shortcuts: Arc<[Arc<Shortcut>]>) {
        drop(self.known.get(py).replace(shortcuts));
    }
}

fn find<'a>(
    known: &'a [Arc<Shortcut>],
    template: &Object<'_>,
    args: &Bound<'_, PyTuple>,
    kwargs: &Bound<'_, PyDict>,
) -> PyResult<Option<&'a Arc<Shortcut>>> {
    for shortcut in known.iter().filter(|it| it.template.is(template) && it.has_shape(args, kwargs)) {
        let Some(found) = shortcut.records.of_arguments(args, kwargs)? else { break };
        if found.len() == shortcut.input_records.len()
            && found.iter().all(|record| shortcut.input_records.iter().any(|it| it.is(record)))
        {
            let has_room = shortcut.records.recent.bind(args.py()).len() <= shortcut.records.most_recent;
            return Ok(Some(shortcut).filter(|it| has_room || it.output_record.is_none()));
        }
    }
    Ok(None)
}

impl Shortcut {
    /// Keywords are compared as objects, since those in code are interned and the keys of one dict are used again.
    fn has_shape(&self, args: &Bound<'_, PyTuple>, kwargs: &Bound<'_, PyDict>) -> bool {
        args.len() == self.positional_count
            && kwargs.len() == self.keywords.len()
            && (self.keywords.is_empty()
                || kwargs.iter().zip(&self.keywords).all(|(it, known)| it.0.is(known)))
    }
}

impl Records {
    /// The distinct ones. `None` if an argument is neither a plain value nor a handle.
    fn of_arguments<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
    ) -> PyResult<Option<SmallVec<[Object<'py>; 4]>>> {
        let (py, mut found) = (args.py(), SmallVec::<[Object<'py>; 4]>::new());
        let named = (!kwargs.is_empty()).then(|| kwargs.iter().map(|it| it.1));
        for argument in args.iter().chain(named.into_iter().flatten()) {
            if let Ok(handle) = argument.cast_exact::<ObjectRef>() {
                let record = self.of(py, handle.get())?;
                if !found.iter().any(|it| it.is(&record)) {
                    found.push(record);
                }
            } else if plain_slot(&argument).is_none() {
                return Ok(None);
            }
        }
        Ok(Some(found))
    }

    fn of<'py>(&self, py: Python<'py>, handle: &ObjectRef) -> PyResult<Object<'py>> {
        for table in [&self.recent, &self.older].map(|it| it.bind(py)) {
            if !table.is_empty()
                && let Some(record) = table.get_item(handle.python_hash())?
            {
                return Ok(record);
            }
        }
        Ok(py.None().into_bound(py))
    }

    /// `handles` is what a call has returned.
    fn note(&self, handles: &Object<'_>, record: &Py<PyAny>) -> PyResult<()> {
        let note = |it: &Object<'_>| match it.cast_exact::<ObjectRef>() {
            Ok(handle) => self.recent.bind(it.py()).set_item(handle.get().python_hash(), record),
            Err(_) => Ok(()),
        };
        match handles.cast_exact::<PyList>() {
            Ok(list) => list.iter().try_for_each(|it| note(&it)),
            Err(_) => note(handles),
        }
    }
}
