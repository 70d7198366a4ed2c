// Usage: parallel_io WORKLOAD MOUNT...
//
// All ranks write one file, each through mount number rank % count, with default settings and no
// hints. Each rank then reads the whole file through the next mount and compares every value.

#include <hdf5.h>
#include <mpi.h>
#include <netcdf.h>
#include <netcdf_par.h>
#include <stdio.h>
#include <string.h>

#define REQUIRE(condition)                                                              \
    do {                                                                                \
        if (!(condition)) {                                                             \
            fprintf(stderr, "rank %d, line %d: %s failed\n", rank, __LINE__, #condition); \
            MPI_Abort(MPI_COMM_WORLD, 1);                                               \
        }                                                                               \
    } while (0)

// The file holds int[STEP_COUNT][RANK_COUNT][ROW_LENGTH]. Rows are not aligned to pages, and the
// array spans two stripe units.
enum { STEP_COUNT = 24, RANK_COUNT = 4, ROW_LENGTH = 3001, STEPS_PER_CHUNK = 12, STEPS_PER_WRITE = 4 };

static int rank;
static int own_rows[STEP_COUNT][ROW_LENGTH];
static int read_values[STEP_COUNT][RANK_COUNT][ROW_LENGTH];

// The values compress poorly, so a compressed chunk grows and moves with each step.
static int compute_value(int step, int writer, int column) {
    unsigned hash = ((step * RANK_COUNT + writer) * ROW_LENGTH + column + 1) * 2654435761u;
    return (hash ^ hash >> 13) >> 4 | 1;
}

static void run_netcdf(const char *path, const char *read_path, int is_collective, int is_compressed) {
    int file, variable, dimensions[2];
    size_t chunk_shape[] = {STEPS_PER_CHUNK, ROW_LENGTH};
    REQUIRE(!nc_create_par(path, NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &file));
    REQUIRE(!nc_def_dim(file, "time", is_collective ? NC_UNLIMITED : STEP_COUNT, &dimensions[0]));
    REQUIRE(!nc_def_dim(file, "cell", RANK_COUNT * ROW_LENGTH, &dimensions[1]));
    REQUIRE(!nc_def_var(file, "value", NC_INT, 2, dimensions, &variable));
    REQUIRE(!nc_def_var_chunking(file, variable, NC_CHUNKED, chunk_shape));
    if (is_compressed) REQUIRE(!nc_def_var_deflate(file, variable, 1, 1, 4));
    REQUIRE(!nc_var_par_access(file, variable, is_collective ? NC_COLLECTIVE : NC_INDEPENDENT));
    REQUIRE(!nc_enddef(file));
    for (int step = 0; step < STEP_COUNT; step++) {
        size_t start[] = {step, rank * ROW_LENGTH}, count[] = {1, ROW_LENGTH};
        REQUIRE(!nc_put_vara_int(file, variable, start, count, own_rows[step]));
    }
    REQUIRE(!nc_close(file));
    MPI_Barrier(MPI_COMM_WORLD);
    REQUIRE(!nc_open(read_path, NC_NOWRITE, &file));
    REQUIRE(!nc_get_var_int(file, variable, &read_values[0][0][0]));
    REQUIRE(!nc_close(file));
}

// Every chunk has bytes of all ranks.
static void run_hdf5(const char *path, const char *read_path, int is_collective, int is_compressed) {
    hsize_t shape[] = {STEP_COUNT, RANK_COUNT * ROW_LENGTH};
    hsize_t chunk_shape[] = {STEPS_PER_WRITE, shape[1]};
    hsize_t row_shape[] = {1, ROW_LENGTH};
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    hid_t creation = H5Pcreate(H5P_DATASET_CREATE);
    hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
    REQUIRE(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL) >= 0);
    REQUIRE(H5Pset_chunk(creation, 2, chunk_shape) >= 0);
    if (is_compressed) REQUIRE(H5Pset_deflate(creation, 1) >= 0);
    if (is_collective) REQUIRE(H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE) >= 0);
    hid_t file_space = H5Screate_simple(2, shape, NULL);
    hid_t row_space = H5Screate_simple(2, row_shape, NULL);
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t dataset = H5Dcreate2(file, "value", H5T_NATIVE_INT, file_space, H5P_DEFAULT, creation, H5P_DEFAULT);
    for (int step = 0; step < STEP_COUNT; step++) {
        hsize_t start[] = {step, rank * ROW_LENGTH};
        REQUIRE(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, row_shape, NULL) >= 0);
        REQUIRE(H5Dwrite(dataset, H5T_NATIVE_INT, row_space, file_space, transfer, own_rows[step]) >= 0);
    }
    REQUIRE(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0);
    MPI_Barrier(MPI_COMM_WORLD);
    file = H5Fopen(read_path, H5F_ACC_RDONLY, H5P_DEFAULT);
    dataset = H5Dopen2(file, "value", H5P_DEFAULT);
    REQUIRE(H5Dread(dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, read_values) >= 0);
    REQUIRE(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0);
}

// A strided write covers several rows. ROMIO serves an independent one by data sieving: under an
// fcntl lock, it reads the other ranks' rows in between and writes them back.
static void run_mpi_io(const char *path, const char *read_path, int is_collective, int is_strided) {
    MPI_File file;
    REQUIRE(!MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    if (is_strided) {
        MPI_Datatype rows;
        MPI_Type_vector(STEP_COUNT, ROW_LENGTH, RANK_COUNT * ROW_LENGTH, MPI_INT, &rows);
        MPI_Type_commit(&rows);
        REQUIRE(!MPI_File_set_view(file, rank * sizeof own_rows[0], MPI_INT, rows, "native", MPI_INFO_NULL));
    }
    int step_count = is_strided ? STEPS_PER_WRITE : 1;
    for (int step = 0; step < STEP_COUNT; step += step_count) {
        MPI_Offset byte_offset = (step * RANK_COUNT + rank) * sizeof own_rows[0];
        MPI_Offset offset = is_strided ? step * ROW_LENGTH : byte_offset;
        REQUIRE(!(is_collective ? MPI_File_write_at_all : MPI_File_write_at)(
            file, offset, own_rows[step], step_count * ROW_LENGTH, MPI_INT, MPI_STATUS_IGNORE));
    }
    REQUIRE(!MPI_File_close(&file));
    MPI_Barrier(MPI_COMM_WORLD);
    FILE *input = fopen(read_path, "rb");
    REQUIRE(input && fread(read_values, sizeof read_values, 1, input) == 1 && fgetc(input) == EOF);
    fclose(input);
}

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *workload = arguments[1];
    char **mounts = arguments + 2;
    int mount_count = argument_count - 2;
    char path[4096], read_path[4096];
    snprintf(path, sizeof path, "%s/%s", mounts[rank % mount_count], workload);
    snprintf(read_path, sizeof read_path, "%s/%s", mounts[(rank + 1) % mount_count], workload);
    for (int step = 0; step < STEP_COUNT; step++)
        for (int column = 0; column < ROW_LENGTH; column++)
            own_rows[step][column] = compute_value(step, rank, column);

    int is_collective = strstr(workload, "collective") != NULL;
    int is_compressed = strstr(workload, "compressed") != NULL;
    if (strstr(workload, "netcdf"))
        run_netcdf(path, read_path, is_collective, is_compressed);
    else if (strstr(workload, "hdf5"))
        run_hdf5(path, read_path, is_collective, is_compressed);
    else
        run_mpi_io(path, read_path, is_collective, strstr(workload, "strided") != NULL);

    for (int step = 0; step < STEP_COUNT; step++)
        for (int writer = 0; writer < RANK_COUNT; writer++)
            for (int column = 0; column < ROW_LENGTH; column++)
                REQUIRE(read_values[step][writer][column] == compute_value(step, writer, column));
    puts("verified");
    return MPI_Finalize();
}
