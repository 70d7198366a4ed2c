//! The projects of the climate workloads, and the distributions of their jobs.

use fastrand::Rng;

use crate::load::{PlanError, Process};
use crate::names::{PathBuffer, derive_key};
use crate::operation::Layout;

const PROJECT_COUNT: usize = 1000;
const STRIPED_PROJECT_COUNT: usize = 32;
const MAX_RESULT_COUNT: f64 = 1000.0;
const PARETO_SHAPE: f64 = 1.5;
/// Gives a mean of 8 results after rounding down and limiting to `MAX_RESULT_COUNT`.
const PARETO_SCALE: f64 = 2.931;
const PARENTS: [&str; 3] = ["/scratch", "/archive", "/index"];

/// The directories of one project. All runs and generators share them.
pub(super) struct Project {
    pub(super) scratch: PathBuffer,
    pub(super) archive: PathBuffer,
    pub(super) index: PathBuffer,
}

pub(super) struct Projects {
    projects: Vec<Project>,
    /// Sums of the Zipf weights of the projects up to each one.
    cumulative_weights: Vec<f64>,
}

impl Project {
    fn new(project_index: usize) -> Self {
        let key = derive_key(0, project_index as u64);
        let [scratch, archive, index] =
            PARENTS.map(|parent| PathBuffer::new(parent).join_name(key));
        Self { scratch, archive, index }
    }
}

impl Default for Projects {
    fn default() -> Self {
        let cumulative_weights = (1..=PROJECT_COUNT).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        Self {
            projects: (0..PROJECT_COUNT).map(Project::new).collect(),
            cumulative_weights: cumulative_weights.collect(),
        }
    }
}

impl Projects {
    pub(super) fn choose_project(&self, random: &mut Rng) -> &Project {
        let weight = random.f64() * self.cumulative_weights[PROJECT_COUNT - 1];
        &self.projects[self.cumulative_weights.partition_point(|sum| *sum < weight)]
    }

    /// Returns a directory that has one stripe and few changes.
    pub(super) fn get_least_used_directory(&self) -> &PathBuffer {
        &self.projects[PROJECT_COUNT - 1].archive
    }

    /// Makes the directories that do not exist yet. All processes call it.
    pub(super) async fn make_directories(
        &self,
        process: &mut Process,
        busy_layout: Layout,
    ) -> Result<(), PlanError> {
        if process.index == 0 {
            for parent in PARENTS {
                process.make_shared_directory(parent.as_bytes(), Layout::STRIPED, 1).await?;
            }
        }
        process.synchronize_processes().await;
        for index in (process.index..PROJECT_COUNT).step_by(process.get_plan().process_count) {
            let project = &self.projects[index];
            let layout = if index < STRIPED_PROJECT_COUNT { busy_layout } else { Layout::SINGLE };
            process.make_shared_directory(&project.scratch, layout, -1).await?;
            process.make_shared_directory(&project.archive, layout, 1).await?;
            process.make_shared_directory(&project.index, layout, 1).await?;
        }
        process.synchronize_processes().await;
        Ok(())
    }
}

/// Returns the directories of at most `project_count` projects, from the busiest down.
pub(crate) fn list_project_directories(project_count: usize) -> impl Iterator<Item = PathBuffer> {
    let projects = (0..project_count.min(PROJECT_COUNT)).map(Project::new);
    projects.flat_map(|project| [project.scratch, project.archive, project.index])
}

pub(super) fn choose_result_count(random: &mut Rng) -> usize {
    (PARETO_SCALE / (1.0 - random.f64()).powf(1.0 / PARETO_SHAPE)).min(MAX_RESULT_COUNT) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_COUNT: usize = 2_000_000;

    #[test]
    fn result_count_has_mean_8_and_maximum_1000() {
        let mut random = Rng::with_seed(1);
        let counts: Vec<usize> =
            (0..SAMPLE_COUNT).map(|_| choose_result_count(&mut random)).collect();
        let mean = counts.iter().sum::<usize>() as f64 / SAMPLE_COUNT as f64;
        assert!((mean - 8.0).abs() < 0.05, "mean {mean}");
        assert_eq!(counts.iter().max(), Some(&1000));
    }

    #[test]
    fn project_frequency_is_inverse_to_rank() {
        let (projects, mut random) = (Projects::default(), Rng::with_seed(1));
        let choices: Vec<&Project> =
            (0..SAMPLE_COUNT).map(|_| projects.choose_project(&mut random)).collect();
        for rank in [1, 2, 10, 100] {
            let project = &projects.projects[rank - 1];
            let count = choices.iter().filter(|choice| std::ptr::eq(**choice, project)).count();
            let expected_count = SAMPLE_COUNT as f64 / 7.4855 / rank as f64;
            assert!((count as f64 / expected_count - 1.0).abs() < 0.06, "rank {rank}: {count}");
        }
    }
}
